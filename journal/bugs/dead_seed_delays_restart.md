# One dead seed kept a slice joiner unready

- **Found by:** a model that tested the fix of [site_restart_makes_joiners_ready](site_restart_makes_joiners_ready.md), which
  introduced it.
- **How it showed:** a slice joiner had three live seeds and a dead one in the same /24. It was unready for 121 s at its join and at
  each restart, although no holder kept an epoch raw.
- **Cause:** a subnet has one vote, and the offer that was assumed for the dead seed decided it.
- **Fix:** no offer is assumed for a seed if another seed of its subnet has announced.
- **Cost:** none. The wait remains if every seed of that subnet is dead.
- **Tests:** `an_unreached_seed_has_no_vote_if_another_seed_of_its_subnet_has_announced`;
  `checks/regressions/dead_seed_delays_restart.py`.
