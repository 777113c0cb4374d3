# Other joiners outvoted the raw holders (partly fixed)

- **Found by:** a model that tested the fix of [restart_makes_joiners_ready](restart_makes_joiners_ready.md).
- **How it showed:** 6 replacements copied their slices from 3 raw holders. In one run, 3 of them were ready without all unsaved epochs,
  with no fault.
- **Cause:** a joiner waits only for epochs that most holders keep raw. Another joiner with a copied slice looks like a node that has pruned.
- **Fix:** where the known peers are too few to save an epoch, a node that has copied its slice waits if over a third of the holders keep
  it raw. That covers 3 raw holders beside 5 other joiners, and 2 unreached seeds beside 2.
- **Cost:** such a node is ready 120 s later if over a third of its holders are dead seeds, or offer bodies that they do not send.
- **Open:** a third or fewer are not awaited. The node still fetches their epochs, after it is ready. Awaiting any offer would let one liar
  that sends a body every 2 minutes keep the node unready. A bit in the announcement by which a waiting joiner abstains is left to try.
- **Tests:** `a_slice_joiner_of_a_small_network_waits_for_raw_holders_that_are_no_majority`.
  `a_slice_joiner_waits_for_a_sole_raw_holder` is an expected failure. The run with 6 replacements was not repeated.
