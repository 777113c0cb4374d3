# The addresses of one seed outvoted two paused seeds

- **Found by:** a model tester, on real processes.
- **How it showed:** 42 of 62 nodes and two of three seeds had all certificates. Those seeds were paused for 10 s, and the third knew only 20 nodes
  without them. `rebuild` exited 0 after 1 s without 297 certificates.
- **Cause:** 16 denials passed the sequential test, which assumes a random draw, and no seed was awaited after that.
- **Fix:** until an output has reached the tip, a conclusive denial also waits 25 s for the seeds that have not announced, if those are
  at least two and outnumber the connected ones. A first version counted keys, and a model tester bypassed it with a second key.
  The next counted subnets, which was wrong for a [dual-stack seed](dual_stack_seed_outvotes_paused_seeds.md) and for
  [seeds in one subnet](seeds_in_one_subnet_delay_rebuild.md).
- **Cost:** those 25 s, once in ten minutes, for an output most of whose seeds are gone.
- **Left:** seeds that stay [silent for longer](omission_lasting_pause.md), since they cannot be told from retired ones. A read of the API awaits no seed.
- **Tests:** `conclusive_denial_awaits_a_majority_of_unreached_seeds_for_one_budget`, `checks/regressions/steered_draw_omits_certificates.py`,
  `keys_of_one_host_do_not_outvote_two_unreached_seeds`, `checks/regressions/seed_keys_outvote_paused_seeds.py`.

Closed by the [certificate schedule](../certificate-schedule.md): a block waits for a scheduled certificate, and for no other.
