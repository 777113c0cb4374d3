# One dead seed keeps a slice joiner unready (partly fixed)

- **Found by:** a model that tested the fix of [site_restart_makes_joiners_ready](site_restart_makes_joiners_ready.md), which
  introduced it.
- **How it showed:** a slice joiner had three live seeds and a dead one in the same /24. It was unready for 121 s at its join and at
  each restart, although no holder kept an epoch raw.
- **Cause:** a subnet has one vote, and the offer that was assumed for the dead seed decided it.
- **Failed attempt:** assuming no offer for a seed if another seed of its subnet has announced. That
  [lost blocks](joiner_seed_ends_wait.md), so it was undone.
- **Fix:** no offer is assumed for seeds that the node has never reached, if twice as many seeds of their subnet hold the slices and
  [announce that they have joined](minority_raw_holders_not_awaited.md). Waiting joiners and nodes of 0.1.0 do not count.
- **Cost:** a raw holder that is down before a joiner has first reached it, or saved its address, is not awaited beside two such seeds.
  That already held for seeds in different subnets.
- **Open:** a seed that the node has reached before, and that was then retired, still causes the delay. It looks like a raw holder that
  restarts, and the loss would be worse.
- **Tests:** `checks/regressions/dead_seed_delays_restart.py`, `a_seed_that_was_never_reached_has_no_vote_beside_two_joined_seeds_of_its_subnet`.
  `a_seed_that_was_reached_before_a_restart_keeps_its_vote` shows the remaining delay.
