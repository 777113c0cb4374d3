# A drain omits repair droplets that are hidden with `slices/` (open)

- **Found by:** a model that attacked [the fix for repair droplets](drain_omits_repair_droplets.md). Release 0.3.0 has it too.
- **How it shows:** 82 nodes can rebuild an epoch only with their repair droplets. 79 restart with an empty `slices/`, fetch their slices again, and are drained
  to successors with their ids. All exit 0, and the epoch is lost.
- **Cause:** the custody has only the visible repair droplets, and the store keeps no record of others.
- **Options, none of which is built:**

  | Option | Drawback |
  | --- | --- |
  | Record the repaired epochs in the superblock | It changes the format, and an upgraded directory has no record. |
  | Require repair droplets of every successor of an epoch whose slices do not suffice | Nobody mints for history that was never saved, so those drains would never end. |
  | Require them if a peer announces some | One liar could block those drains. |
  | Require them if over 40% of the holders in the drain's audit announce some | It looks sound, but every drain to the same slice id must then await an audit. |

- **What to do:** make sure that `slices/` is mounted before a drain.
- **Tests:** the script `drain_omits_hidden_repairs` is expected to fail.
