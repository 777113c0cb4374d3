# Failed `stat` calls made a node abandon its slice id

- **Found by:** a model that tested the store and disks.
- **How it showed:** The node drew a new id, and its intact slices then counted as foreign.
- **Cause:** the listing recorded a length of 0, and a total of 0 bytes meant that no slice was stored.
- **Fix:** the existence of a file fixes the id. After a failed `stat`, the listing also tries `fstat` on a descriptor.
- **Cost:** none.
- **Tests:** `slice_id_stays_fixed_when_the_lengths_of_the_slices_are_unknown`,
  `checks/regressions/stat_error_changes_slice_id.py`.
