# A fast clock made a node ignore a fork for good

- **Found by:** a model that checked a client record with wrong clocks and forks. Release 0.3.0 has it too.
- **How it showed:** a node whose clock was 15 days fast took validators that had handed over four minutes ago for retired. After a restart with the correct
  time it was ready, although it held the evidence of their fork.
- **Cause:** the trusting period ends by the local clock, and that verdict was never repeated.
- **Fix:** the node stores the headers of that fork, and each start judges them as if a peer had sent them again.
- **Rejected by argument:** the peers' median, with which most peers could revive leaked keys; the tip's timestamp alone, with which those keys could halt every newcomer.
- **Cost:** one blob of up to 512 KiB.
- **Tests:** `fork_of_retired_validators_halts_a_later_start_within_their_trusting_period`, `checks/regressions/fast_clock_ignores_fork.py`.

## Without a restart

That fix left two cases, which the model that wrote it had listed.

| Case | Fix |
| --- | --- |
| The clock is corrected while the node runs. | Each second, the node compares the wall clock with its last reading, and judges the stored fork again after a step back. It also does so after its start and after each such fork, since it has no reading from the time of those verdicts. |
| Only the first fork was stored, so one of leaked keys hid each later one. | A fork at a greater height replaces it. Its validators retired later, so it halts the node whenever the lower one would. |

- **Rejected by argument:** a periodic verdict, which would verify up to 512 KiB of headers for good on each node that has met leaked keys.
- **Cost:** each fork of retired validators causes two further checks of the stored one.
- **Left:** one fork is stored. If the validators of a lower one returned to office later than those of the stored one, only a replay of the lower one halts the node.
- **Tests:** `fork_that_a_fast_clock_took_for_retired_halts_a_running_node`, `review_is_due_after_the_start_a_step_back_and_a_verdict`,
  `checks/regressions/corrected_clock_ignores_fork.py`.
