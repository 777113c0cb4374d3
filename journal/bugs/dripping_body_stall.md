# One host withheld a new body

- **Found by:** a model that tested lying peers.
- **How it showed:** a host with three connections dripped the end of a body on one after another, and the node never got it
  from its 12 honest peers.
- **Cause:** as in [header_hedge_stall](header_hedge_stall.md). A new connection also had no record of the earlier ones.
- **Fix:** the same deadline and draw, which cover pieces, batches of older bodies, manifests and copied droplets too. An
  expired batch of which other peers offer only a prefix is cancelled, so that it is divided again.
- **Cost:** one duplicate for each timeout that a body misses.
- **Tests:** `body_arrives_although_one_host_drips_it_on_one_connection_after_another`,
  `batch_that_drips_is_divided_among_peers_that_hold_a_part`, `checks/regressions/dripping_body_stall.py`.
