# A drain ends although its only successor is damaged

- **Found by:** a model that tested the operator's tools saw both cases once. Another model reproduced them.
- **How it showed:** `drain` exited 0, and the node was deleted. A named successor whose header pack had been deleted returned none of 600 blocks
  after its restart. The only peer of a default drain, with one flipped bit, returned 127.
- **Causes:** the successor served the readback through the open descriptor of the deleted file. Only its scrub, or the sync of an unsynced file, noticed
  that. A default drain read only a sample, although its quorum was one peer.
- **Fix:** for a leaving client, a node checks that the header segments and the raw logs of the served bodies are intact and still linked. A default
  drain reads everything back while only one peer claims the data, also if a second one has left after the sample.
- **Tests:** `leaving_client_gets_no_body_whose_log_or_header_pack_is_deleted` in `crates/node/tests/executor/blocks.rs`,
  `only_peer_of_a_default_drain_must_send_every_body_back` in `crates/protocol/tests/protocol/durability/drain.rs`, and the script.
- **Cost:** that peer uploads all unsaved history once. Each request of a leaving client reads a header segment, and the frame headers of its bodies. It passes over the index of its raw
  log, which has a million entries with blocks of 256 bytes. That time was not measured.

## What remains

A quorum of several peers still sends samples, so a block is lost if it is damaged on each of them. A successor of an earlier release does not check its
files, and none checks those of its slices and certificates, or the headers of epochs that it sends back only as a slice.

The expected failure `checks/regressions/drain_samples_miss_common_damage.py` shows the first case. With one body damaged on both peers, `drain` exited 0 in all four runs, and in three the
block was lost. Reading everything back from one peer of the quorum would find that unless this peer lies, for one upload of all unsaved history. It was not
tried, since the code was frozen.
