# A peer on a cleared branch delayed certificates

- **Found by:** a model that tested the fix of [cleared_fork_halts_again](cleared_fork_halts_again.md).
- **How it showed:** both sides of a fork ran `clear-fork`. With sparse certificates, `rebuild` took 25 s instead of 0.1, and
  `history_verified` stayed false while the peer's branch was longer. No output was wrong.
- **Cause:** the peer gets no requests, but still counted as a witness and as a claimant.
- **Fix:** no vote or claim about certificates includes a peer on another certified branch.
- **Cost:** none.
- **Test:** `peer_on_a_cleared_branch_claims_no_certificate`.
