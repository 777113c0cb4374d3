# Checking prunes

**Problem.** With pruning mutated to 20 slices, `small-network.toml` and `empty-start.toml` passed, and with false samples
counted as true every simulator test did. The checkers trusted a node's own rebuild, and counted liars and dead nodes.

| Option | Result |
| --- | --- |
| Require only that honest, live nodes can rebuild | Not built: every prune but the last passes on the others' raw copies. |
| Require `min_saved_slices` honest slices | Not built: a liar that sends a true sample is a valid holder, so correct nodes would fail. |
| Count every host that can have passed a challenge, then take the rank after a 40% loss that starts with the liars | Chosen. It failed 52 of 200 fuzz seeds while a rebuild still permitted a prune, and none afterwards. |

| Mutation | Scenario | Simulator | Testnet |
| --- | --- | --- | --- |
| Prune at 8 slices | `small-network.toml`, whose 10 nodes never reach 20 | fails | fails |
| Prune at 20 | `mid-size-network.toml` | fails | fails |
| Prune at 20 | `empty-start.toml` with all 260 nodes up from the start | **passes** | not run |
| Prune at 20 | The same, with 200 nodes starting after the first seal | fails | fails |
| False samples count | `holders_that_send_false_samples_do_not_save_an_epoch` | fails | not run |

The pass was correct: all 260 slices existed before the first prune. A check of each prune needs a scenario in which an
early one is unsafe, so the scenario changed.

## Checks that had been relaxed

Three commits loosened checks so that tests passed. Another model checked that each replacement is as strict.

| Check | Had become | Now |
| --- | --- | --- |
| A returning node holds only its old tail raw | Its whole epoch | Restored wherever history is saved. Unsaved epochs must stay raw, so they remain exempt. |
| Prune at `min_saved_slices` distinct ids (simulator) | The protocol's own threshold | The old condition. Where duplicates forbid the prune, the node must have found that many slices. |
| The same (testnet) | One more slice for each duplicate | Kept, except in networks with few ids. The old check was wrong: 200 ids and 100 duplicates lose rank after a 40% loss, so it demanded an `unsafe_prune`. |
| Slice joiners start empty | Marked saved in advance | Restored. One test then failed in 6 of 12 runs: its epochs could never be saved, and the first peer to answer was a "majority" of raw offers. A majority now takes two subnets. |
| A bare majority of raw offers suffices | `min_saved_slices` of 20, at which one offer suffices | Restored, with a delayed sample check and a minority case. |

## A returning node wrote a saved epoch to disk

In `stampede.toml` on an overloaded host, 28 of 50 returning nodes broke the disk cap. A rebuild there verifies fewer than
200 holders, and only a whole raw epoch could check samples, so each node wrote the epoch in order to delete it.

| Option | Result |
| --- | --- |
| Exempt that epoch in the checker | This was the relaxation above. It hid up to 256 MiB. |
| Keep the part, and rebuild again later | Not built: it downloads an epoch for each attempt. |
| Check samples against the open decoder, and write only if 4 s bring no further slice | 3 of 12 returning nodes still broke the cap in an overloaded `stampede-quarter.toml`. |
| The same, with 4 s plus 8 typical latencies | Chosen. It holds one epoch's memory for at most 30 s, and then writes the epoch, since it may be unsaved. |
