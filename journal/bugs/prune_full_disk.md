# A full disk could not be pruned (partly open)

- **Found by:** a model that tested the store and disks.
- **How it showed:** The node kept saved epochs raw, and logged `state.tmp: No space left on device`.
- **Cause:** a prune first makes the saved mark durable, which needs a new file.
- **Fix:** a node keeps `state.reserve`. On a full disk, a prune overwrites that file and renames it to `state`; if the
  overwrite fails, it frees the file and writes `state` as usual. No other write may use the reserve. Without one, as on a
  disk that was full before the upgrade, a prune overwrites `state` in place if it fits in a sector of 512 bytes.
- **Cost:** 4 KiB. A disk that tears one sector in a power loss would lose the verified and saved marks, and no block. A full
  copy-on-write file system may refuse the overwrite.
- **Left:** an epoch whose slice is not stored needs space for it. That stalls a node only if it can prune no other epoch.
- **Rejected:** deleting raw bodies before the slice is durable, which the guarantees forbid. A reserve of one slice, which
  exceeds the storage cap's allowance of 1 MiB on a young chain. The slice must be durable beside the whole raw epoch, so a disk
  without room for both has no safe order of writes. `local_error` names the failed write.
- **Why no reserve helps:** a node writes a slice as soon as its epoch is whole, and prunes only later. So the stall needs a disk that is
  full within one slice of the end of that epoch, and no earlier raw epoch that can be pruned.
  - Allocating the slice at the seal, or refusing bodies while less than a slice is free, asks for the same space earlier. The last
    bodies then fail instead, and the incomplete epoch cannot be pruned either. It would also refuse POSTs that fit today.
  - Only a permanent reserve protects against another program's writes. It is 3 MiB with default epochs, and the cap leaves none of its
    own for it: repair droplets and certificates use the rest of each epoch's 1.5%.
  - Writing droplets over raw bodies destroys those before the slice is durable, and a power loss would leave neither.
- **Tests:** the expected failure `epoch_without_a_slice_can_be_pruned_on_a_full_disk`,
  `disk_that_was_full_before_a_reserve_existed_can_be_pruned`,
  `reserve_makes_the_marks_of_a_prune_durable_on_a_full_disk`, `raw_epochs_are_pruned_on_a_full_disk`,
  `checks/regressions/prune_full_disk.py`.
