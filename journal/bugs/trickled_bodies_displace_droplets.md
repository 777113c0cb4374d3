# One true body every few seconds kept a rebuild from all droplets

- **Found by:** a model that tested lying peers.
- **How it showed:** beside 125 honest slices, one peer offered all history raw and sent one true batch in 4 s. A rebuild of 2 s
  exited 3 after 120 s.
- **Cause:** below 128 slices, or for an unsaved epoch, the node fetched only raw bodies while any arrived within 5 s.
- **Fix:** once an epoch has been fetched raw for 5 s, droplets are preferred for 30 s wherever peers claim as many as there are
  symbols. An unsaved epoch changes over only if it is partly raw, since its decoder then stores the other bodies.
- **Cost:** with 86 or more slices, a joiner decodes large epochs that it used to copy raw.
- **Not affected:** droplets. With a third of the holders sending one true droplet in 4 s, two simulated epochs took 16 s on a link
  that needs 14.
- **Tests:** `one_true_body_every_4_s_does_not_keep_an_epoch_from_sufficient_droplets`,
  `peers_that_supply_one_true_droplet_every_few_seconds_are_bypassed`, `checks/regressions/trickled_bodies_displace_droplets.py`.
