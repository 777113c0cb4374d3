# Two large drafts never reach a quorum

- **Found by:** a model tester.
- **How it showed:** two nodes each had 55 of 150 signatures of one manifest, and connected 65 s after the signing. After 190 s, or three
  resends, neither had a quorum. They had one within seconds if they were connected during the signing.
- **Cause:** a resend is one burst in the order of the validators' indices, and a receiver drops what exceeds `MAX_CHECKS_PER_PEER` (32).
  Only its duplicate filter lets the next burst advance. That lasts 30 s and the resend interval grows to 60 s, so from then on it checks
  the same 32 signatures each time.
- **Failed attempt:** only shuffling each burst. The script passed 1 of 2 runs, since a draft that grows fills the burst with signatures
  that the receiver has.
- **Fix:** a node sends its own signatures in batches of 16, at least 100 ms apart, and shuffles the drafts and signatures of each resend
  for receivers that are slower. The receiver's limit, which bounds the cost of false signatures, stays.
- **Cost:** an idle node sends 32 of its own signatures a second, and queues at most 4,096.
- **Tests:** `one_resend_delivers_every_signature`, `receiver_that_checks_only_the_start_of_each_resend_gets_every_signature`, and
  `checks/regressions/large_drafts_never_merge.py`.
