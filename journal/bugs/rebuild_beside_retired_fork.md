# A rebuild exited 0 although it had verified two branches

- **Found by:** a model that tested the fix of [fork_after_one_handover](fork_after_one_handover.md).
- **How it showed:** with one seed on each of two branches that had both handed over, `rebuild` wrote `fork-evidence.retired` and exited 0
  with the branch that had answered first.
- **Cause:** validators counted as retired as soon as the rebuild had fetched their handover. For a newcomer that says only which branch
  came first, which may be the one of leaked keys.
- **Fix:** `rebuild` halts if the validators of a height certified a conflict there, and its directory lacked that height at its start.
- **Cost:** leaked retired keys can halt a rebuild that has the true chain, where they could only mislead it before. After `clear-fork` the
  directory has those headers, so they cannot do so again. A joining `node` does not halt: it has no end at which that exposure would stop.
- **Tests:** `retired_validators_halt_a_rebuild_only_at_a_height_that_it_lacked_at_its_start`, `checks/regressions/rebuild_beside_retired_fork.py`.
