# One stream starved reads, other streams and the node's missing slices

- **Found by:** a model tester of concurrent clients.
- **How it showed:** with memory for one epoch, a read of a pruned block got no answer in 70 s beside one fast stream of history, and
  later streams got no byte. A node that had missed two epochs stayed unready for as long as the stream ran.
- **Cause:** among the epochs whose partial read had failed, that of the oldest stream got the memory, also before the store. At each epoch
  boundary another claimant had the decoder for 1 s, until the stream's next partial read failed and evicted it.
- **Fix:** those claims rank by the time of the failure, and the first missing slice by the time since which it has been the first. A stream
  whose block is unavailable ranks last. So does the store during a local fault, or after a stall of 5 s.
- **Result:** the read took 11 s, and the node was ready after 26 s.
- **Cost:** a failed read waits for the epoch of a missing slice that is in progress, which it used to evict.
- **Tests:** `stream_does_not_evict_the_epoch_of_a_read_that_failed_earlier`, `stream_does_not_evict_the_epoch_of_a_missing_slice`;
  `checks/regressions/stream_starves_read.py` and `stream_starves_missing_slice.py`.
