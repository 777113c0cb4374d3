# A drain omitted repair droplets that were hidden with `slices/`

- **Found by:** a model that attacked [the fix for repair droplets](drain_omits_repair_droplets.md). Release 0.3.0 has it too.
- **How it showed:** 82 nodes could rebuild an epoch only with their repair droplets. 79 restarted with an empty `slices/`, fetched their slices again, and were drained
  to successors with their ids. All exited 0, and the epoch was lost.
- **Cause:** the custody had only the visible repair droplets, and the store kept no record of others. Damaged ones left it too.
- **Fix:** `blobs/repaired-epochs` is written before the droplets. Each open adds the visible ones, which covers an upgraded directory.

  | Rejected, by argument | Why |
  | --- | --- |
  | A field in the superblock | Earlier releases parse that record exactly, so a rollback would lose all of it. They ignore an unknown blob. |
  | Require repair droplets of every successor of an epoch whose slices do not suffice | Nobody mints for history that was never saved, so those drains would never end. |
  | Require them if a peer announces some | One liar could block those drains. |
  | Require them if over 40% of the audited holders announce some | Nodes mint with a probability, which can be lower. |

- **Cost:** one more record write for each repaired epoch.
- **What remains:** droplets that an earlier release minted, and that were hidden at every start since the upgrade, have no record.
- **Tests:** `repair_droplets_stay_required_while_their_directory_is_hidden`, `hidden_repair_droplets_need_a_successor`, and the script
  `drain_omits_hidden_repairs`, in which none of the 79 drains exits 0 now.
