# A proof could panic while its segment was completed

- **Found by:** a model tester, who read it in the code. Only a Rust test has shown it.
- **How it showed:** the collection of a proof's headers panicked with "checkpoints and the last stored header are certified".
- **Cause:** it searched for a certificate up to the tip of its start. Once the segment is complete, that certificate is optional, and damage or
  a prune can remove it.
- **Fix:** the search then continues to the checkpoint.
- **Cost:** none.
- **Test:** `proof_ends_at_the_checkpoint_if_the_certificate_of_the_former_tip_is_lost_meanwhile`.
