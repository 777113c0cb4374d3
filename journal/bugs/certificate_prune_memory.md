# Coding certificates exceeds a low memory limit (open)

- **Found by:** a model that checked a record of client requests. It was not run on the last release.
- **How it showed:** 128 honest nodes pruned 64 intervals of certificates together, on 4 busy cores. 28 exceeded a limit of 64 MiB,
  with up to 83. Without optional certificates the peak was 25 MiB.
- **Cause, from reading:** each of up to four surveys may hold 18 MiB, a recovery clones its shards, and `memory.rs` budgets neither.
- **Fix:** none was tried yet.
- **Test:** `checks/regressions/certificate_prune_memory.py`, an expected failure.
