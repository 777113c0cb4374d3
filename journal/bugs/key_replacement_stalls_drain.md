# After a key replacement, full nodes never fetch raw history, and a drain to them never ends

- **Found by:** a model that tested the operator's tools.
- **How it showed:** in a network too small to save, the new key's node got `--archive`, and later restarted without it. It stayed ready with only
  its slices, and `drain --successor` of the old signer stayed at "lacks 48 bodies".
- **Cause:** epochs that are signed as archived are exempt from raw retention. [Two failed searches for the archive](key_replacement_stalls_joins.md)
  lift that, but a node searched only while it lacked a slice.
- **Fix:** a full node also searches while no archive is connected, and most of its dialed holders and most connected peers keep such an epoch raw.
- **Test:** `slice_holder_fetches_the_epochs_of_an_absent_archive_only_from_a_raw_majority` in `crates/protocol/tests/protocol/durability/retention.rs`, and the script.
- **Cost:** the fetch starts at least 10 s after the archive has left. A node whose only peer offers history raw then stores it, as a joiner does.

## Still open

If half or more of a node's peers have only slices of those epochs, or a peer claims to be an archive, the node still fetches nothing, and a joiner waits.
`archived_history_ignores_raw_minority` shows the first case with one raw holder and two such nodes, and is expected to fail.

Two further conditions were rejected by argument: an offer by a leaving peer, and any offer once an audit has found the epoch unsaved. Any peer can
declare that it leaves, and every audit of a launch that is not saved yet has that verdict. During an outage of the archive, one peer could thus make all
volunteers store all history. They see the same as the nodes of this script. A fix needs a signed retraction by a signer that no longer has its archive.
