# A hung signer command slows the node's other keys to one epoch in 30 s

- **Found by:** a model that tested manifest keys. fbac5cc6 has it too.
- **How it showed:** with two key files and a command that hangs, 2 of 6 epochs had a manifest after 130 s.
- **Cause:** one thread computed the manifests and ran all signers, and it retried the command after each epoch.
- **Fix:** a command has its own thread and retry delay. At the start, the key files declare the archive before the command runs. The six epochs took 4 s.
- **Test:** `hung_signer_command_does_not_delay_the_key_files` in `crates/node/tests/node/archive.rs`, and the script.
- **Cost:** one thread. A node with both kinds of key logs each signed manifest twice.
- **Rejected:** only keeping the retry delay. Each retry would still stop the other keys for 30 s, and a slow command would delay every epoch.
