# A cleared branch was recorded as a fork of retired validators

- **Found by:** a model that tested the fix of [fork_after_one_handover](fork_after_one_handover.md), which caused it. No release has it.
- **How it showed:** after `clear-fork` and a handover, a peer with the abandoned branch created `fork-evidence.retired`. A later fork
  then found that file taken.
- **Cause:** only a fork of the current validators was compared with the cleared evidence.
- **Fix:** one of retired validators is too.
- **Cost:** none.
- **Tests:** `cleared_branch_is_not_recorded_once_its_validators_have_retired`, `checks/regressions/cleared_fork_hides_retired_fork.py`.
