# Two large drafts never reach a quorum (open)

- **Found by:** a model tester.
- **How it showed:** two nodes each had 55 of 150 signatures of one manifest, and connected 65 s after the signing. After 190 s, or three
  resends, neither had a quorum. They had one within seconds if they were connected during the signing.
- **Cause:** a resend is one burst in the order of the validators' indices, and a receiver drops what exceeds `MAX_CHECKS_PER_PEER` (32).
  Only its duplicate filter lets the next burst advance. That lasts 30 s and the resend interval grows to 60 s, so from then on it checks
  the same 32 signatures each time.
- **Test:** `checks/regressions/large_drafts_never_merge.py`, an expected failure.
