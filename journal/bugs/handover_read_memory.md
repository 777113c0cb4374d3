# Reads of a chain with many handovers exceeded the memory limit

- **Found by:** a model that tested the clients. The last release has it too.
- **How it showed:** with a handover to 255 validators in each block, 32 concurrent reads took 104 to 112 MiB under a limit of 64.
- **Cause:** the thread of each read loaded and expanded a whole header segment of 5 MB, outside the budget of reads.
- **Failed attempt:** only the deliveries took turns. The four threads that look up a body's length kept the peak at 83 MiB.
- **Fix:** in the store, readers of a segment over 256 KiB take turns. The peak is 50 MiB.
- **Cost:** such reads use one core in all, at about a second each in that case. Smaller segments are not affected.
- **Left:** a stream keeps up to 1,024 headers while its consumer pauses, which is 8 MB on such a chain.
- **Test:** `checks/regressions/handover_read_memory.py`.
