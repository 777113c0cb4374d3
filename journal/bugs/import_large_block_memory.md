# An import of large blocks exceeded the memory limit

- **Found by:** a model that read the code. Another one measured it.
- **How it showed:** `import` of a file of 32 MB blocks took 298 MiB on 6 cores, under a limit of 284.
- **Cause:** each of up to 8 threads holds a body and a slice, and their number depended only on the cores. The limit bounded
  only the spool of a pipe.
- **Fix:** the limit decides the number of threads too, and the spool gets what they leave. The peak is 113 MiB from a file, and
  146 MiB from a pipe.
- **Not chosen:** refusing a limit below the least of `node`. The last release accepts one as the size of the spool, so it now
  gives one thread and no spool in memory.
- **Cost:** fewer threads under a low limit: one at 64 MiB and all 8 from about 130 MiB with 2 MB blocks, and two at 284 MiB
  with 32 MB blocks.
- **Test:** `checks/regressions/import_large_block_memory.py`.
