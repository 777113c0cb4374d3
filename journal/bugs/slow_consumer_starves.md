# A slow consumer waited without end for the memory of a stuck one

## Symptom

Beside three stuck consumers and memory for one epoch, a stream stopped for good after its first 4 MiB. That was seen once, in
`lean_nodes_serve_reads_and_streams` on starved cores. The cause was found by reading the admission. The new test has not been seen failing without the fix.

## Cause

Two things had to happen in one epoch, and starved cores cause both. A delivery took over 2 s, which made the consumer slow. Its next
partial read then failed, so it needed the whole epoch. It claimed that with the same rank as the stuck consumers claimed theirs, and ties go to
the oldest stream. A stuck consumer never frees its epoch, the failed read was not repeated, and an epoch without memory is not reported unavailable.

## Fix

A slow consumer that has taken its last delivery, and whose read has failed, ranks before the consumers that have not. Those claim only an
epoch that is in memory; before, one with a failed read would also have fetched its epoch again while it was stuck.

Two such consumers that share the memory of one epoch can displace each other after each delivery. Both advance, at the cost of an epoch for
4 MiB. The test is `slow_consumer_whose_read_fails_takes_the_memory_of_a_stuck_one`.
