# Reads were refused for a full disk that had been freed

- **Found by:** a model that tested the fix of [`full_disk_hangs_history_stream`](full_disk_hangs_history_stream.md), which caused it.
- **How it showed:** six streams failed on a full disk. After it was enlarged, a read waited 61 s and got a 503 that named the full
  disk, in 3 of 3 runs.
- **Cause:** each failed decoder doubles the delay of the next one, up to 150 s, and `local_error` names the old failure meanwhile.
  The stream ended after 60 s of that delay, without an attempt of its own.
- **Fix:** while a stream or read waits for a sealed epoch, the delay is at most 10 s.
- **Cost:** a client that keeps reading on a full disk makes the node repeat a failing download every 10 s.
- **Test:** `checks/regressions/freed_disk_still_refuses_reads.py`.
