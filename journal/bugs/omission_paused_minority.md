# A rebuild did not wait for one paused seed

**Found by.** Admitted in the journal of an earlier round; a model wrote the script.

**Symptom.** The only holder, one of three seeds, was paused for 15 s. `rebuild` exited 0 without its certificates.

**Cause.** A silent seed voted against the denial, but had no waiting budget once it was outvoted.

**Fix.** Until an output has reached the tip, each unreached seed gets the 25 s of its subnet, like a connected claimant.

**Cost.** With a dead seed and under 16 subnets, the first block without a certificate waits 25 s.

**Tests.** `unreached_minority_seed_delays_the_output_for_one_budget`, and `checks/regressions/omission_paused_minority.py`.
