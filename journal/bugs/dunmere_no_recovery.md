# Holders lost readiness in `dunmere.toml`

**Found by.** A model that ran the scenario in the simulator.

**Symptom.** `cistern-sim run scenarios/dunmere.toml --tick-ms 5 --max-address-count 512` gave two `no_recovery` violations. Holders
fell 15 blocks behind during the rejoin.

**Cause.** Not isolated. Two repaired defects fit it: [slow clients delayed new blocks](slow_clients_starve_relay.md), and a request
that later ones overtook at one peer had no deadline.

**Result.** With both repairs, one run of the scenario's own seed has no violation. The holders' lag is 6 blocks at p99 and 12 at most,
so the margin is 3 blocks. The last joiner is ready after 226 s. Other seeds were not run.

**Test.** That command, which CI runs. It takes about 18 CPU minutes.
