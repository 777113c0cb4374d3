# One misread bit made an archive's node drop honest holders

- **Found by:** a model that tested the fix of [archive_proof_rereads_bodies](archive_proof_rereads_bodies.md), which caused it. No release has it.
- **How it showed:** one bit differed between the two passes of a proof. The node dropped 2 to 5 of 6 honest holders for 10 minutes, and reported no `local_error`.
  No proof passed on wrong bytes, and nobody was banned. Lasting damage is handled correctly.
- **Cause:** the second pass hashed ranges that it did not verify, and any mismatch counted against the holder. Proofs from raw logs and from a decoder, and
  `verify --archive`, had the same gap.
- **Fix:** `SliceHasher` keeps a CRC-64 of each symbol's bytes from the verified pass, and compares the second pass with it. A difference fails the check as a local
  fault: `local_error` names it, nobody is blamed, and the node repeats the challenge after 1 s. `verify --archive` exits 1 with that message.
- **Rejected by argument:** hashing the mismatched slices again before any blame. A bad page that stays in the cache gives the same wrong hashes twice, and each liar
  would cost a further pass.
- **Cost:** two CRC passes over the epoch for each job that hashes slices.
- **Tests:** `bit_that_differs_from_the_verified_body_is_an_error`, `checks/regressions/archive_misread_drops_honest_holders.py`.
