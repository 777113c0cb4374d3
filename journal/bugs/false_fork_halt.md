# One `EIO` exited as a fork halt

- **Found by:** a model that tested the store and disks.
- **How it showed:** The node exited 2, which systemd does not restart, although no evidence existed.
- **Cause:** a failed lookup of `fork-evidence` counted as its presence.
- **Fix:** it is an I/O error with exit code 1. The node still does not start.
- **Cost:** none.
- **Tests:** `failed_lookup_of_the_fork_evidence_is_not_a_halt`, `checks/regressions/false_fork_halt.py`.
