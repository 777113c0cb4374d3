# Two streams kept a node that had missed an epoch unready

- **Found by:** a model that tested the fix of [slow_stream_blocks_reads](slow_stream_blocks_reads.md). It is a regression from fbac5cc6, which stored the epochs of such streams.
- **How it showed:** a volunteer with 128 MiB and two streams of 2 MB/s was still 600 blocks behind after 30 s. With one stream it was ready in 1.3 s.
- **Cause:** the store waited for the end of a stream's turn with the memory for decoders, also for an epoch that needed no decoder.
- **Fix:** the store's next epoch is admitted beside the streams' if it is fetched raw. Buffered epochs do not count against its disk budget.
- **A wrong guess:** that both streams were buffered. One had opened a decoder while its peer was down, so a fix for buffered epochs alone changed nothing.
- **Cost:** none measured.
- **Left:** an epoch that needs a decoder still waits for its turn, since the memory limit has no room for two.
- **Test:** `store_fetches_a_raw_epoch_during_the_turn_of_a_stream`, and the script of this name.
