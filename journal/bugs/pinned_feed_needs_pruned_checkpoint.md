# `feed` exits beside a node behind its pin, if the source has pruned its last checkpoint

- **Found by:** a model, while it fixed [feed_behind_pin_exits](feed_behind_pin_exits.md).
- **Cause:** a record is encoded against the validators of the last handover. `feed` takes them from the node's headers or from the source, and a node
  behind its pin serves no header. The source's lowest height must lie in the at most 255 blocks between that checkpoint and the node's tip.
- **Options, none built:** the validators at the source's lowest height differ from that set on any chain whose powers move. A retry never ends without
  a seed. Serving the unlinked headers would show an abandoned branch to clients, unless the API gets a new parameter and a new status field.
- **Test:** `feed_continues_behind_a_pin_if_the_source_has_pruned_the_last_checkpoint`, an expected failure.
