# Coding certificates exceeded a low memory limit

- **Found by:** a model that checked a record of client requests.
- **How it showed:** 128 honest nodes pruned 64 intervals of certificates together, on 4 busy cores. 28 exceeded a limit of 64 MiB,
  with up to 83. Four later runs of the same code peaked at 60 to 62 MiB.
- **Cause:** a dump of such a node's heap had 11 MiB in use and 20 MiB free, in nine blocks of exactly 1,984 KiB. Each encoding
  allocated 1,024 BLAKE3 hashers, which are aligned to 64 bytes. glibc serves an aligned request only from a larger block, so a freed one
  between two small allocations was never used for the next encoding. The growth had no bound, and depended on timing.
- **Fix:** the hashers are kept for the next encoding. 200 encodings between small allocations added 75 MiB before, and under 6 now.
- **Rejected:** a fixed `M_MMAP_THRESHOLD`. It removed the free blocks too, but would not reach an embedded node.
- **Cost:** a process that has coded certificates keeps those 2 MB.
- **Left:** `memory.rs` budgets neither the surveys, of up to 18 MiB each, nor the 10 MiB of tables of the Reed-Solomon library. The one
  survey of this run took 5 MiB. No run has exceeded a limit that way, so it is listed as suspected.
- **Not reproduced,** by a model: 60 liars among 183 peers sent shards of 255 KiB while a paused output filled the decode budget
  (`checks/regressions/survey_memory_beside_rebuild.py`). The node went from 37 to 57 MiB of 64, which is one full survey. No run
  filled a second one at the same time, which would exceed the limit. One bound for all surveys would let liars in one make another fail.
- **Tests:** `coding_takes_a_small_multiple_of_the_bundle`, `checks/regressions/certificate_prune_memory.py`.
- **Closed:** all fetches share the bound of one former survey. Liars in one cannot make another fail, since dropped data is requested again. Design: [certificate-shards](../certificate-shards.md).
