# One misread bit makes an archive's node drop honest holders (open)

- **Found by:** a model that tested the fix of [archive_proof_rereads_bodies](archive_proof_rereads_bodies.md), which caused it. No release has it.
- **How it showed:** one bit differed between the two passes of a proof. The node dropped 2 to 5 of 6 honest holders for 10 minutes, and reported no `local_error`.
  No proof passed on wrong bytes, and nobody was banned. Lasting damage is handled correctly.
- **Cause,** from the code: the second pass hashes ranges that it does not verify, and any mismatch counts against the holder.
- **Fix:** none was tried yet. Hashing the mismatched slices again before any blame should do. The cause stays, since without it each proof took ten times the CPU time.
- **Test:** `checks/regressions/archive_misread_drops_honest_holders.py`, which is expected to fail.
