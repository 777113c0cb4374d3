# Greedy peers delayed a lone joiner by a quarter

- **Found by:** a model, with `scenarios/greedy-third.toml`: 54 s in the simulator, after 44 s at 6c708d48.
- **Cause:** the first requests of each greedy connection had a joiner's share, and about 14 such connections at each holder took 30 s to serve. The commit that began it was not sought.
- **Fix:** [those requests share one bounded tier](../full-uplinks.md#options), and later ones do not start between a joiner's. It takes 40 s.
- **Cost:** a stream that queues over four requests at a holder waits while that holder serves a joiner.
- **Tests:** `reads_and_proofs_get_a_third_of_history_however_many_or_few_the_joiners_are`, `greedy_clients_do_not_fill_the_slots_between_the_requests_of_a_joiner`.
