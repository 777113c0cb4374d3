# Joiners that restarted before their raw holders were ready

- **Found by:** a model that tested the fix of [restart_makes_joiners_ready](restart_makes_joiners_ready.md).
- **How it showed:** three replacements and their three seeds restarted, the seeds 5 s later. The replacements met only each other, and
  were ready with 6 of 12 unsaved epochs.
- **Cause:** the votes of the raw holders were in memory only.
- **Fix:** until the join ends, each seed that has not announced votes as a raw holder of the unproven epochs whose slice the node has
  copied. That only delays readiness, and fetches nothing. A seed also votes if it has connected inbound.
- **Cost:** such a node is ready 120 s later if its unreached seeds have [enough votes](minority_raw_holders_not_awaited.md).
- **Tests:** `a_restarted_slice_joiner_waits_for_unreached_seeds_that_are_over_a_third_of_its_holders`;
  `checks/regressions/site_restart_makes_joiners_ready.py`.
