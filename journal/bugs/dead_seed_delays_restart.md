# One dead seed keeps a slice joiner unready

- **Found by:** a model that tested the fix of [site_restart_makes_joiners_ready](site_restart_makes_joiners_ready.md), which
  introduced it.
- **How it showed:** a slice joiner had three live seeds and a dead one in the same /24. It was unready for 121 s at its join and at
  each restart, although no holder kept an epoch raw.
- **Cause:** a subnet has one vote, and the offer that was assumed for the dead seed decided it.
- **Failed attempt:** assuming no offer for a seed if another seed of its subnet has announced. That
  [lost blocks](joiner_seed_ends_wait.md), so it was undone.
- **Second failed attempt:** assuming no offer for a seed that was never reached, if twice as many seeds of its subnet
  [announce that they have joined](minority_raw_holders_not_awaited.md). It passed the script. A model that tested it paused the raw seed for
  5 s beside two importers, and the replacement was ready with 0 of 4 epochs. It was undone: a dead seed looks like a paused raw holder,
  and the delay is the lesser bug.
- **Tests:** `checks/regressions/dead_seed_delays_restart.py` fails as expected. `checks/regressions/paused_raw_seed_not_awaited.py` and
  `a_seed_that_was_never_reached_keeps_its_vote_beside_other_seeds_of_its_subnet` guard against that loss.
- **Closed** by [`cistern drain`](../drain.md): an unreached seed has no vote any more.
