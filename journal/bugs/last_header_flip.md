# A flipped bit in the last header was refused

- **Found by:** a model that tested the store and disks.
- **How it showed:** `rebuild` exited 1 on a file that it had written.
- **Cause:** no later record shows where the last one ends, so a well-formed last record with another header counted as a
  block of another chain.
- **Fix:** in its own file, the node repairs such a record if the true certificate or the true body is in place, or if the
  block has no body and at most 8 bytes of the prefix differ. It still refuses a header that a valid
  certificate or a child vouches for.
- **Cost:** none.
- **Tests:** `flipped_bit_in_the_last_header_of_an_own_file_is_repaired`,
  `flipped_bit_in_a_last_record_without_body_and_certificate_is_repaired`, `checks/regressions/last_header_flip.py`.
