# A dual-stack seed outvotes two paused seeds

- **Found by:** a model tester of the fix of [steered_draw_omits_certificates](steered_draw_omits_certificates.md), on real processes.
- **How it shows:** three seed names have an IPv4 and an IPv6 address each, and two are paused for 10 s. The third answers at both
  addresses with different keys, and leads to 20 deniers. `rebuild` exits 0 after 1 s without 297 certificates, as it did before that fix.
- **Cause:** only one address family of a name counts among the unheard seeds, but both count among the heard ones.
- **Status:** open; no fix was tried. An untested suggestion: in `list_unheard_seed_budgets`, count only the family that `list_unreached_seeds` counts.
- **Test:** `checks/regressions/dual_stack_seed_outvotes_paused_seeds.py`, an expected failure.
