# Reads missed their 30 s during a rejoin (partly open)

- **Found by:** a model, with `scenarios/simulated/reads-in-rejoin.toml`: 70 of 631 reads failed.
- **Cause:** each droplet waited behind the joiners', and the last symbol of a read was tried by only one or two routes at a time.
- **Fix:** [a tier for reads, and more plans as a read ages](../full-uplinks.md#reads).
- **Cost:** in that scenario, joiners get about 10% less from the dialable holders while the reads are cold.
- **Tests:** `reads_exceed_full_slots_up_to_a_third_of_the_responses`, `reads_and_proofs_get_a_third_of_history_however_many_or_few_the_joiners_are`,
  `later_plans_take_long_routes_that_the_second_one_avoids`.
- **Still open:** 1 of the 84 reads of the first 45 s fails, where 14 did. The whole scenario has not run again, and no test of CI shows the failure.
