# A full disk hung a stream of coded history

- **Found by:** a model that tested disk faults. The last release has it too.
- **How it showed:** among 105 nodes, a stream got 200, and then neither a record nor an abort in 90 s, in 2 of 2 runs. A read
  beside a paused output hung likewise with under one epoch of free space.
- **Cause:** the decoder was retried for as long as its scratch file failed. Any local fault also stops the clock after which a
  block is unavailable, so that peers are not blamed. Nothing else ended the stream.
- **Fix:** a stream or read ends with `StreamError::LocalFault`, which names the cause (`history/fault_watch.rs`), in two cases:
  - A decoder, partial read or delivery of its next block fails again, 10 s or more after the first failure.
  - For 60 s of any local fault, no rebuild or partial read works on that block. This covers slices that cannot be written,
    blocks that no peer has, and certificates that are awaited.
- **Not chosen:** ending every stream during a fault would also end those that a node on a full disk decodes in memory.
- **Cost:** a client must open its stream again after such a fault. A raw body that takes over 60 s during a fault ends its stream
  too. `StreamError` is no longer `Copy`. The node's own `--output` still waits, and `local_error` says why.
- **Tests:** `stream_ends_with_the_cause_if_its_decoder_keeps_failing`, `stream_outlasts_a_short_failure_of_its_decoder`,
  `stream_without_a_source_ends_during_a_fault_of_another_job`, `checks/regressions/full_disk_hangs_history_stream.py`.
