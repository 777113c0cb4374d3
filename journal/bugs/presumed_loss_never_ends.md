# A block that never had a certificate is withheld after an upgrade (partly open)

- **Found by:** a model tester.
- **How it showed:** a chain certified every block but height 300. One bit of that interval's file was flipped in a directory of 43f87ef.
  After the upgrade a peer restored the damaged certificate, but streams aborted at height 300, and `local_error` named it for good.
- **Cause:** if an adjacent interval is wholly certified, `infer_lost_certificates` [expected a certificate for every height](upgrade_hides_damaged_certificates.md),
  whatever count the damaged file shows. No peer can supply that one, and only a POST of the block ends the loss.
- **Fix:** if the intact entries [confirm](damaged_count_ends_loss.md) the count at the start of the file, the loss ends at that count, as on a sparse chain. The count omits pruned heights, so
  this does not apply if the wholly certified neighbor has any.
- **Cost:** none.
- **Left:** nothing has the count of a file whose start is destroyed, and nothing confirms it if several entries are lost. Ending
  such a loss at the lower bound would return blocks without their certificates once a peer has supplied a single one.
- **Tests:** `stored_count_ends_the_loss_of_a_damaged_file_beside_a_wholly_certified_interval`, `checks/regressions/presumed_loss_never_ends.py`, and
  the expected failures `loss_of_an_emptied_file_beside_a_wholly_certified_interval_ends_once_its_certificates_return` and its twin for a
  truncated file.

Closed: the schedule says which certificates a lost file had, and the counting is deleted. See [the superblock](../superblock.md).
