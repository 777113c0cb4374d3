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
