# Paused reads through the library exceeded the memory limit

- **Found by:** a model that tested the clients.
- **How it showed:** an embedder opened 100 streams of one 2 MB block each, and paused. The process took 210 MiB under a
  limit of 64.
- **Cause:** only the HTTP layer had a budget of bytes for single reads.
- **Fix:** the library uses the same budget and code (`single_read.rs`), which drops a stalled record and loads it again. That
  needs timers, so it runs as a task on the node's own runtime, and the consumer needs none. The peak is 20 MiB.
- **Not chosen:** refusing reads beyond the budget breaks programs that read concurrently.
- **Cost:** a read copies its body in pieces of 32 KiB. One that waits for its header learns of it up to 100 ms late.
- **Tests:** `checks/regressions/embedded_read_memory.py`. `paused_reads_are_limited_and_resume_on_a_runtime_without_timers` and
  `read_above_the_tip_fails_or_waits_for_its_block_or_the_stop` check the behavior that must not change.
