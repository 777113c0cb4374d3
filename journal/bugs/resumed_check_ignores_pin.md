# A resumed `verify` kept proofs from before a pin

- **Found by:** a model that read the code.
- **How it showed:** in a test, a check that was killed, and resumed with a pin added, kept its earlier proofs. Those may count nodes of the branch that the pin abandons.
- **Cause:** the record of a check named its range and its rule, but nothing of the genesis file's declarations.
- **Fix:** it names the pin and, for `--network`, the manifest keys and their threshold, since an operator replaces a stolen key.
- **Cost:** an unfinished check of an earlier release starts again.
- **Test:** `archive_check_takes_a_range_continues_after_a_stall_and_resumes`.
