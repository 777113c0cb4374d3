# A proof got 503 while a new block arrived

- **Found by:** a model tester (clients, leads, operator's tools and long histories).
- **How it showed:** some proofs of the newest block failed on a healthy node whose chain had 400 handovers.
- **Cause:** an append during the proof made the certificate of the former tip optional. The second read then asked for all heights up to
  the next checkpoint, which were not stored yet.
- **Fix:** the read repeats with the present tip.
- **Cost:** none.
- **Tests:** `proof_of_the_former_tip_succeeds_while_blocks_arrive`, `checks/regressions/new_handover_fails_proof.py`.
