# A kill turned a fork of retired validators into a halt

- **Found by:** a model that tested the fix of [fast_clock_ignores_fork](fast_clock_ignores_fork.md), which caused it. No release has it.
- **How it showed:** a node rightly ignored a fork of retired validators, was killed within a minute, and halted at its next start.
- **Cause:** the stored fork was durable, but the headers with the handover were not. The start took the retired validators for the current ones.
- **Fix:** the fork is stored with the height of the held chain, and judged again only if all headers below that height are intact.
- **Cost:** none.
- **Tests:** `fork_of_retired_validators_halts_no_start_that_has_lost_their_handover`, `checks/regressions/kill_revives_retired_fork.py`.
