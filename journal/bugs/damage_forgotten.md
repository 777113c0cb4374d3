# A restart forgot a damaged body

- **Found by:** a model that tested the store and disks.
- **How it showed:** `local_error` cleared at a restart, and `next_height` skipped the body.
- **Cause:** an open indexes a frame without reading its payload, and an indexed height ended its recorded loss. A log
  that left the cache was indexed again in the same way, and a write of the body was then skipped.
- **Fix:** a recorded loss ends only when the body reads back and matches its header. A write compares an indexed frame
  with its payload. A new loss is synced within a second, not 60.
- **Cost:** an open reads the bodies that are recorded as lost.
- **Tests:** `damaged_body_stays_lost_after_a_restart_until_it_is_written_again`,
  `write_replaces_a_damaged_body_whose_log_was_indexed_again`, `checks/regressions/damage_forgotten.py`.
