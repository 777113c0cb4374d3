# An archive's node read a whole body for each symbol of a proof

- **Found by:** a model, because the set-up of `announcement_exceeds_range_limit.py` timed out. That had been taken for loaded cores.
- **How it showed:** with blocks of 2 MB, the proof of a 10 MB epoch took 0.85 CPU s, and its manifest 0.04 s.
- **Cause:** copied slices are hashed from ranges of the bodies. Only the store was asked for a range, so each came from a whole verified body of the archive.
- **Fix:** the range is read from the archive. That proof now takes 0.09 CPU s, in a dev build.
- **Cost:** like the store's, these ranges were not verified again after the first pass. That was [a bug](archive_misread_drops_honest_holders.md).
- **Test:** `proof_of_copied_slices_reads_no_whole_body_for_a_symbol`.
