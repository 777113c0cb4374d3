# Certificates that follow repair droplets exceed the storage cap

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
| Delete them once a new audit finds the epoch saved | Not built. It would add a way to delete, and not help below 200 slices, where the script shows the bug. |

**Why it stays.** The slice, the headers, the repair droplets and the certificates together exceed the cap, so one of them must be
absent. When it repairs, a node cannot know whether certificates will follow. It must therefore repair less on every chain whose
certificates could fill the space, or later drop droplets or certificates. Each choice can lose history, which ranks above 0.3% of disk space.
The cap is not raised: this stays a broken promise.

**Test.** `checks/regressions/late_certificates_after_repair.py` is an expected failure.

**Closed** by the first option, which the schedule makes exact: a repair leaves space for the scheduled certificates of its epoch that are
missing (`repair_droplets_leave_space_for_missing_scheduled_certificates`). A sparse ledger without a schedule counts as certifying every block,
and so repairs less until it declares one.
