# A peer on a cleared branch delays certificates (open)

- **Found by:** a model that tested the fix of [cleared_fork_halts_again](cleared_fork_halts_again.md).
- **How it showed:** both sides of a fork ran `clear-fork`. With sparse certificates, `rebuild` took 25 s instead of 0.1, and
  `history_verified` stayed false while the peer's branch was longer. No output was wrong.
- **Suspected cause:** the peer gets no requests, but still counts as a witness.
- **Fix:** none was tried yet.
- **Test:** none.
