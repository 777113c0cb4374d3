# After a key replacement, no node can join a network that keeps history raw

- **Found by:** a model that tested manifest keys. fbac5cc6 has it too.
- **How it showed:** the new key's node got `--archive`, as the manual says, and later restarted without it. In a network that is too small to save,
  each joiner then waited for an archive without end, although all its peers offered every body.
- **Cause:** a signer declares its whole archive, and retracts that only once it is saved. A joiner waited until an audit found the same.
- **Fix:** once two searches have found no archive, a joiner treats the epochs that most of its dialed holders and most connected peers keep raw as not
  archived. After 10 minutes without a droplet, the holders suffice, and a peer that only claims to be an archive does not prevent it.
- **Test:** `joiner_does_not_wait_for_an_absent_archive_if_its_peers_keep_history_raw` in `crates/protocol/tests/protocol/statements.rs`, and the script.
- **Cost:** such a join starts at least 10 s late. While the archive is connected, joiners still keep only their slice of its epochs.
- **Rejected:** not declaring epochs that peers keep raw. The signer declares before it listens, so it knows no peer. One raw offer as the condition,
  with which one peer could make all volunteers download history during an outage of the archive.
