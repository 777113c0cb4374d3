# Proofs exceeded the memory limit

- **Found by:** a model that tested the clients.
- **How it showed:** 20 slow clients of a 5 MB proof took a node to 130 MiB under a limit of 64. One proof of 31 MB took it to 91.
- **Cause:** each response kept its whole proof in memory, outside every budget, and each proof was built from a list of all
  its headers.
- **Fix:** the API computes one proof at a time, and writes it header by header to a buffer that becomes an unnamed file at
  32 KiB. The peaks are 32 and 42 MiB. `NodeHandle::read_proof_prefix` still returns a vector, which is the caller's memory.
- **Cost:** the record is loaded twice, and a large proof gets 503 on a full disk. The proof that waits for the budget of 256 MiB
  is on the disk already.
- **Tests:** `checks/regressions/proof_memory.py`, `checks/regressions/large_proof_memory.py`.
  `proof_that_exceeds_a_buffer_is_sent_whole` checks only the contents.
