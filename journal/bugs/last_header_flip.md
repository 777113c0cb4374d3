# A flipped bit in the last header was refused

- **Found by:** a model that tested the store and disks.
- **How it showed:** `rebuild` exited 1 on a file that it had written.
- **Cause:** no later record shows where the last one ends, so a well-formed last record with another header counted as a
  block of another chain.
- **Fix:** in its own file, the node repairs such a record if the true certificate or the true body is in place. It still
  refuses a header that a valid certificate or a child vouches for.
- **Cost:** none.
- **Left:** a last record with an empty body and no certificate is refused, since nothing tells it from foreign content.
- **Tests:** `flipped_bit_in_the_last_header_of_an_own_file_is_repaired`, `checks/regressions/last_header_flip.py`.
