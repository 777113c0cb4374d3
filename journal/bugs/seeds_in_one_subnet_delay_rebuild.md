# Two dead seeds delay a rebuild if the live ones share a subnet

- **Found by:** a model tester of the fix of [steered_draw_omits_certificates](steered_draw_omits_certificates.md), which caused it.
- **How it shows:** with three live seeds in one /24 and two dead ones, `rebuild` of a chain with uncertified blocks takes 25.6 s instead of 0.1 s.
- **Cause:** heard seeds count by subnet and unheard ones by address, so the dead ones seem to be the majority.
- **Status:** open; no fix was tried. The count by subnet stays, since it prevents a wrong answer. An untested suggestion: in
  `list_unheard_seed_budgets`, count the heard seeds by IP address.
- **Test:** `checks/regressions/seeds_in_one_subnet_delay_rebuild.py`, an expected failure.
