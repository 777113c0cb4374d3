# Certificates that follow repair droplets exceed the storage cap (open)

**Found by** a model that tested durability.

**Symptom.** A node that had minted repair droplets and then received every certificate took 1.636% of history, in a network
of 100 nodes.

**Cause.** Repair droplets take the space that the certificates held at the time leave, and the certificates' budget ignores
repair droplets. The excess is at most the 3 repair droplets of an epoch, about 0.3% of it.

**Attempts.**

| Option | Result |
| --- | --- |
| Reserve space for a certificate of every block | Built and undone. A chain of 100 KB blocks with few certificates had room for no repair droplet, even if no certificate ever follows. `repair_droplets_fill_the_storage_cap_and_never_exceed_it` fails. |
| Delete the repair droplets | Rejected. They exist because the epoch has few slices, and one import reaches all nodes at once. An epoch with 69 to 85 slices would be lost. |
| Code the certificates on the repairing node | Rejected. No other node has that bundle, so it is never saved. |

The first two trade history for disk space. What is left to try is to delete an epoch's repair droplets once a new audit of
that epoch finds enough slices. That would not help below 200 slices, where `checks/regressions/late_certificates_after_repair.py`
shows the bug.
