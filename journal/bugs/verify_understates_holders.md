# A failed `verify --network` understated its holders

- **Found by:** a model that did [the operator's tasks](../manual-details.md#what-the-run-found) by the manual.
- **How it showed:** in the network of `verify_counts_stalling_holders.py`, with 157 honest holders and 55 that withhold droplets, `verify --archive`
  said that 157 had passed, and `verify --network` 139.
- **Cause:** an audit follows a failed challenge, and its count replaced the challenge's. An audit confirms a holder only if its partial peel makes one of
  that holder's droplets verifiable.
- **Fix:** the message has the higher count of the two. No verdict changes.
- **Left:** the audit's own count, which is all that an epoch without a manifest has. The expected failure has 143 of 157. Counting each holder may take a
  rebuild of the whole epoch, instead of a third. A count that is too low deletes nothing.
- **Tests:** `report_has_the_higher_count_of_the_challenge_and_the_audit_of_one_epoch`,
  `failed_check_of_an_archive_counts_exactly_the_holders_that_deliver_droplets`, and the expected failure `failed_audit_counts_every_honest_holder`.
