# Proofs exceeded the memory limit

- **Found by:** a model that tested the clients.
- **How it showed:** 20 slow clients of a 5 MB proof took a node to 130 MiB under a limit of 64.
- **Cause:** each response kept its whole proof in memory, outside every budget.
- **Fix:** the API computes one proof at a time, and buffers one over 32 KiB in an unnamed file. The peak in that case
  is 35 MiB.
- **Cost:** the record is loaded twice, and a large proof gets 503 on a full disk. One proof is still built in memory,
  so a proof that approaches the limit by itself exceeds it.
- **Tests:** `checks/regressions/proof_memory.py`. `proof_that_exceeds_a_buffer_is_sent_whole` checks only the contents.
