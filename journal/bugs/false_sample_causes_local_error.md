# A liar's slice id raised `local_error`

- **Found by:** a model tester of liars, in release 0.3.0.
- **How it showed:** a holder sent a false sample, and then announced a slice id out of range. The node reported a local fault.
- **Cause:** it checked the manifest for the id that the sender announced at the time of the verdict, and that job failed.
- **Fix:** an id out of range starts no check.
- **Cost:** none.
- **Tests:** `sender_of_a_false_sample_cannot_name_a_slice_that_does_not_exist`, `checks/regressions/false_sample_causes_local_error.py`.
