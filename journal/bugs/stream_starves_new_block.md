# A consumer that was catching up stopped its node at the next seal

**Found by.** A model that checked a record of client requests.

**Symptom.** The node did not fetch the block that sealed an epoch, and lost readiness, while a stream read history.

**Cause.** The store waits for a stream that is about to rebuild the same epoch, to avoid a second download. It also did so for an
epoch of which it lacked one body, and the stream's lookahead left no memory for it.

**Fix.** The store does not wait with an epoch that is mostly raw. With any other, it waits for a stream only while that is
fewer epochs away than remain up to the tip. So it never waits with the newest epoch, and a joiner still shares its download.

**Cost.** With little memory, such an epoch may displace a stream's lookahead. A model that tested the change ran one stream 7 epochs behind the
first missing one, with 64 MiB, 6 MB/s and epochs of 6.3 MB. With 1 missing epoch, the node was ready after 4.6 s instead of 9.3, and
downloaded 3 epochs more. With 6, it downloaded 10 more, the stream took 26 s instead of 15, and the node was ready after 18 s instead
of 15. The cause of the bytes beyond the missing epochs was not determined; displaced decoders and partial reads are likely.

**Tests.** `nearly_raw_epoch_is_completed_before_a_stream_reaches_it`, and `checks/regressions/stream_starves_new_block.py`.
`missing_epoch_is_fetched_before_a_stream_reaches_it` covers an epoch with no raw body.
