# An archive's node refused to restart on files that it had accepted

- **Found by:** a model that tested the fix of [derived_schedule_refuses_overlap](derived_schedule_refuses_overlap.md).
- **How it showed:** the last file repeated a record without its scheduled certificate. Each restart exited 1 if that was a checkpoint's, or if the stored copy was damaged.
- **Cause:** a resumed scan skips the earlier files, and accepted such a record only if the interval's summary listed its certificate.
- **Fix:** a repeated record of an indexed block needs no certificate. The repair from the files restores a missing one.
- **Cost:** after a correction of the schedule, the start does not name such a record, as it names none of the skipped files.
- **Test:** `restart_accepts_a_last_file_that_lacks_a_certificate_of_an_earlier_one`, and the script of this name.
