# Slice joins lowered the number of distinct slices

**Found by** a model that tested durability. After turnover, 290 nodes stopped pruning. In one run 203 nodes fell to 166 ids,
and a 40% loss destroyed a saved epoch.

**Cause.** A joiner redrew an id that had no holder, which favored held ids.

**Fix.** There is no redraw. A joiner that knows at most 320 of 1,024 ids after discovery takes an unheld one, from
candidates that no peer sees. Made-up records can only make it keep its uniform id, or avoid under a third of the ids.
Records of departed nodes [no longer count](turnover_hides_scarce_ids.md).

**Cost.** A join into a small network downloads all history, 85 times a slice. In a larger one a share q of the joins do, not
q², where q is the share of unheld ids. Each slice join first fetches about 400 addresses.

**Tests.** `a_joiner_mints_an_unheld_id_in_a_small_network`, `an_id_with_no_holder_is_minted_in_a_large_network`;
`checks/regressions/slice_joins_stop_pruning.py`.
