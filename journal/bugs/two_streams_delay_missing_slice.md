# Two buffered streams kept a node that had missed an epoch unready

- **Found by:** a model that tested the fix of [slow_stream_blocks_reads](slow_stream_blocks_reads.md). It is a regression from fbac5cc6, which stored the epochs of such streams.
- **How it showed:** a volunteer with 128 MiB and two streams of 2 MB/s was still 600 blocks behind after 30 s. With one stream it was ready in 1.3 s.
- **Cause:** an epoch that exceeds the free memory was admitted beside at most one buffered epoch, also if it needed no decoder.
- **Fix:** the store's next epoch is admitted beside any number of them if it is fetched raw.
- **Cost:** none measured.
- **Left:** if that epoch needs a decoder, it waits until one of the streams leaves its epoch. The memory limit has no room for all three.
- **Test:** `store_fetches_a_raw_epoch_beside_several_buffered_streams`, and the script of this name.
