# A fast clock made a node ignore a fork for good

- **Found by:** a model that checked a client record with wrong clocks and forks. Release 0.3.0 has it too.
- **How it showed:** a node whose clock was 15 days fast took validators that had handed over four minutes ago for retired. After a restart with the correct
  time it was ready, although it held the evidence of their fork.
- **Cause:** the trusting period ends by the local clock, and that verdict was never repeated.
- **Fix:** the node stores the headers of that fork, and each start judges them as if a peer had sent them again.
- **Rejected by argument:** the peers' median, with which most peers could revive leaked keys; the tip's timestamp alone, with which those keys could halt every newcomer.
- **Cost:** one blob of up to 512 KiB.
- **Left:** if the clock is corrected without a restart, the node halts only once a peer or the ledger shows that branch again. Only the first such fork is stored.
- **Tests:** `fork_of_retired_validators_halts_a_later_start_within_their_trusting_period`, `checks/regressions/fast_clock_ignores_fork.py`.
