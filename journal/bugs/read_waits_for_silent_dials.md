# A read waited for dials to silent holders

- **Found by:** a model tester, as a lead: a read got no answer for 60 s just after the loss of 40% of the holders. Another model reproduced it.
- **How it showed:** 80 of 200 nodes were paused with SIGSTOP while 18 clients read random blocks. 4 of 147 reads got no answer within the
  client's 30 s, and others took up to 26 s. With SIGKILL, which refuses connections, none of 368 took over 8.3 s.
- **Cause:** a plan counted on every holder with a dial in progress, however old, and also if the previous dial had failed. A silent host
  takes 5 to 15 s to fail a dial, and is then dialed again. Each new plan verified a few symbols, which deferred the rebuild of the epoch.
- **Fix:** a plan omits a holder whose previous dial failed, or whose dial has taken 2 s and four typical latencies. The slowest of 295 reads
  then took 14 s, on four cores for all nodes. It began at the pause, when the silent holders were still connected.
- **Cost:** a read that only such holders could serve falls back to a rebuild of its epoch sooner.
- **Test:** `reads_wait_for_no_dial_to_a_silent_holder`. Without the fix, its first read takes 32 s.
