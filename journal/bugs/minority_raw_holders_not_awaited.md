# Other joiners outvoted the raw holders

- **Found by:** a model that tested the fix of [restart_makes_joiners_ready](restart_makes_joiners_ready.md).
- **How it showed:** 6 replacements copied their slices from 3 raw holders. In one run, 3 of them were ready without all unsaved epochs,
  with no fault.
- **Cause:** a joiner waits only for epochs that most holders keep raw. Another joiner with a copied slice looks like a node that has pruned.
- **First fix:** where the known peers are too few to save an epoch, a node that has copied its slice waits if over a third of the holders keep
  it raw. That covers 3 raw holders beside 5 other joiners, and 2 unreached seeds beside 2.
- **Its cost:** such a node is ready 120 s later if over a third of its holders are dead seeds, or offer bodies that they do not send.
- **Second fix:** a node with manifests appends a join state to its announcement, which 0.1.0 ignores. In a network that cannot save, a
  holder that has not been ready since its start, or has copied slices and no spare disk space, abstains.
  Several raw subnets then need over a third of the
  other votes, and one subnet needs their majority.
- **The bound:** one liar can be the only voter, and renew the timeout of 120 s with bodies or changed offers. A wait that needs abstentions
  therefore ends after 10 minutes, plus the time of the stored epochs and one more at 64 KiB/s. A fixed limit would end an honest transfer
  of a long history. One ready holder without the bodies outvotes one liar.
- **Cost:** one byte in each announcement, and one more announcement at the end of a join. If all holders of a small network are slice
  joiners that start together, one dead seed or one liar delays them by 120 s, and a liar with true bodies up to the bound.
- **Rejected:** awaiting any offer within that bound needs no new field, and lets one liar delay every start of a slice joiner. Abstaining
  while a ready node fetches offered epochs would let one offer remove all other votes.
- **A failed attempt:** the rule first applied only if a dialed peer abstained. The first replacement has dialed none of the others, and was
  ready with 0 of 12 epochs.
- **Two finds of a model that tested it:** importers with small disks abstained for good, so that one dead seed delayed each joiner
  (`checks/regressions/abstention_lets_dead_seed_delay.py`). They now vote. A raw holder that had dialed the replacements had no vote
  (`checks/regressions/undialed_raw_holder_not_awaited.py`). All connected holders now decide if no dialed one votes, within the same bound.
- **Third fix:** importers and joiners of 0.1.0 still outvoted the raw holders, and an inbound one left no vote when it restarted. A joiner
  now [awaits any offer](importers_outvote_raw_holder.md), with a tighter bound than the rejected rule had.
- **Tests:** `checks/regressions/minority_raw_holders_not_awaited.py` has 6 replacements. With 3 raw holders it passes since the first fix.
  With 1 they were ready with 0 or 1 of 12 epochs, and now have all. Also
  `a_slice_joiner_of_a_small_network_waits_for_raw_holders_that_are_no_majority`,
  `a_slice_joiner_waits_for_a_sole_raw_holder_if_the_other_holders_abstain` and
  `a_sole_raw_holder_that_renews_the_progress_timeout_delays_readiness_for_a_bounded_time`.
