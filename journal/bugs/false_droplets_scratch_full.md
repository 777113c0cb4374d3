# False droplets were reported as a local fault

- **Found by:** a model that tested lying peers.
- **How it showed:** with too little honest data and one host that sent false dense droplets, the node set `local_error` and
  reported nothing unavailable.
- **Cause:** the bound on unverified droplets was a host error, which also delayed every other epoch. A running solver
  counted as progress.
- **Fix:** the protocol restarts such a decoder with no error and no delay. The epoch's
  [deadline](dripping_holders_rebuild.md) outlasts the restart, what is fetched again is no progress, and the solver then
  prefers the address groups that delivered.
- **Failed attempts:** the deadline first ignored the solver's time, which was 99% of all. Now only its first run after
  progress is exempt. Counting a new maximum of retained droplets as progress let noise between restarts reset the deadline.
- **Cost:** while liars keep sending, the node fetches the honest droplets again after each restart. A restarted epoch that
  needs over 60 s for a new symbol is reported unavailable meanwhile.
- **Tests:** `excess_of_unverified_droplets_restarts_the_decoder_and_is_no_local_fault`,
  `fruitless_solver_runs_delay_the_report_for_a_bounded_time`,
  `solver_needs_a_scratch_file_only_for_droplets_beyond_its_memory`, `checks/regressions/false_droplets_scratch_full.py`.
