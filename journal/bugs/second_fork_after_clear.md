# After `clear-fork`, a later fork did not always halt the node

- **Found by:** a model that tested the fix of `cleared_fork_halts_again`, which caused it. No release has it.
- **How it showed:** A peer with a new certified branch halted, and the node kept running and stayed ready, in 5 of 11 runs.
- **Cause:** The node requests single headers to tell a new branch from the cleared one. The halted peer's evidence did not
  decide that, and header sync then discarded all queued responses of that peer. If the answer to the current request was
  among them, the search waited for it forever.
- **Fix:** The response that a fork check waits for is kept.
- **Cost:** none.
- **Tests:** `search_continues_if_evidence_is_verified_while_a_response_waits`, and
  `checks/regressions/second_fork_after_clear.py`, which needs a race to show the bug.
