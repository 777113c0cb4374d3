# A join that cannot end can still use the disk reserve (open)

- **Found by:** a model that tested the [stop at the disk reserve](retention_fills_output_disk.md).
- **How it showed:** four raw epochs filled a disk of 2.5 epochs completely. On a disk of 14 epochs, a joiner stored 11 to 13 instead of 9
  in 7 of 16 runs on shared cores, and once filled it.
- **Cause, by reading:** the count of spare epochs saturates at 0, so `is_reserve_exceeded` assumes that the whole reserve is free. It also
  exempts each partly raw epoch, and does not count the missing bytes of those or of requests in flight.
- **Left to try:** counting free and committed bytes instead of epochs.
- **Tests:** `checks/regressions/short_join_fills_disk.py` fails as expected, and so does `joiner_keeps_disk_reserve.py` in some runs.
