# A stream over uneven blocks exceeded the memory limit

**Found by.** A model that checked a record of client requests.

**Symptom.** 67 blocks of 2 MB after 4,000 small ones took 156 MiB under a limit of 96, and ten times their bytes in downloads.

**Cause.** A partial read took as many blocks as have 4 MiB at the epoch's mean size. It kept all their symbols, the executor delivered
4 MiB of them, and the rest were evicted and fetched again.

**Fix.** The epoch's symbol map cuts each partial read at 4 MiB. That alone kept the limit, but still downloaded 300 to 400 MiB: the
stream read nearly the whole epoch in parts, because it counted blocks. It now rebuilds the epoch once the map shows that it needs
over a quarter of the bytes.

**Cost.** None.

**Tests.** `partial_read_of_large_blocks_is_not_sized_by_the_mean_block`, `few_blocks_with_most_bytes_of_an_epoch_are_rebuilt`,
and `checks/regressions/uneven_stream_memory.py`.

The script once timed out with a dev build on 2 cores. Its set-up runs 280 imports, and one took 1.07 CPU seconds with that build
and 0.23 with a release build. They alone thus need 150 of its 400 s there.
