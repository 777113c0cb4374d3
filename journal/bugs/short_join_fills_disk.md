# A join that could not end used the disk reserve

- **Found by:** a model that tested the [stop at the disk reserve](retention_fills_output_disk.md).
- **How it showed:** four raw epochs filled a disk of 2.5 epochs completely. On a disk of 14 epochs, a joiner stored 11 to 13 instead of 9
  in 7 of 16 runs on shared cores, and once filled it.
- **Causes and fixes:** all but the first were read in the code and changed together, so it is
  unknown which of them the runs met.

  | Cause | Fix |
  | --- | --- |
  | The count of spare epochs saturated at 0, so the whole reserve seemed free. | The inventory has `reserve_deficit_epoch_count`. |
  | A prefix of the headers looked like a short history, whose join fits. | The reserve is not used while headers are pending: the tip is stale, a peer claims a later one, and a header came in the last 30 s. |
  | New epochs were published before the free space, which counted as unlimited meanwhile. | The executor publishes the count first. |
  | Started epochs that had left the list of needs did not count. | Requested epochs count, and partly raw ones without a slice. |
  | The end of each prefix was fetched as the tail, and a partly raw epoch is completed. | Without spare space, a node starts no tail while headers are pending. |

- **A failed attempt,** found by a model that tested it: a stale tip alone kept the reserve unused. On a halted chain a join that fitted
  then stored nothing and blamed the disk (`checks/regressions/halted_chain_blames_disk.py`).
- **Cost:** on a halted chain, a false tip keeps a node from its reserve for 30 s. Headers that pause for longer count as complete.
- **Tests:** `checks/regressions/short_join_fills_disk.py`, and `joiner_keeps_disk_reserve.py`, which stored 9 epochs in 12 of 12 runs, six at
  a time on two cores. `a_joiner_counts_only_the_part_of_its_disk_reserve_that_is_free`,
  `a_joiner_with_a_stale_tip_uses_its_disk_reserve_only_once_no_headers_are_pending` and
  `a_joiner_without_spare_disk_space_takes_no_prefix_of_the_headers_for_the_tail` show the first, second and last cause.
