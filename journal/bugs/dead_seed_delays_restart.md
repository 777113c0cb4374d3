# One dead seed keeps a slice joiner unready (open)

- **Found by:** a model that tested the fix of [site_restart_makes_joiners_ready](site_restart_makes_joiners_ready.md), which
  introduced it.
- **How it showed:** a slice joiner had three live seeds and a dead one in the same /24. It was unready for 121 s at its join and at
  each restart, although no holder kept an epoch raw.
- **Cause:** a subnet has one vote, and the offer that was assumed for the dead seed decided it.
- **Failed attempt:** assuming no offer for a seed if another seed of its subnet has announced. That
  [lost blocks](joiner_seed_ends_wait.md), so it was undone. The delay is the lesser bug.
- **Test:** `checks/regressions/dead_seed_delays_restart.py` fails as expected.
