# One host made nodes keep a shard that nobody could decode

**Found by.** A model that tested the newest code on real processes. It was suspected from the code before. Its scripts pass on
ddf3207, which followed no claim of a minority.

**Symptom.** One host sent each of 8 nodes the 64 shards of a bundle with a valid certificate, and left. That block then gave
503, and every rebuild exited 3, also after restarts.

**Cause.** A node kept only one shard of any bundle that decoded, although nobody else had to hold the others. It then claimed
and awaited those certificates for good. In a small network, liars could also have replaced each joiner's raw certificates by
a shard in this way, until none could be decoded.

**Fix.** A node keeps only a shard if over 40% of the asked witnesses have pruned that bundle, so that an honest node has found
it saved. Otherwise it stores the certificates raw, and prunes them by the usual rule. That stores nothing for a checkpoint or
a handover.

A model that tested this fix noticed that an attempt which stored raw certificates could count as failed, and delay the next.
Attempts are now judged by the interval's weight (`attempt_that_stores_a_bundle_raw_does_not_delay_the_next_one`).

**Rejected.** Decoding only with 64 subnets, which small networks lack.

**Cost.** A node that adopts a bundle from a minority holds it raw until it is saved again. A directory that already has such
a shard recovers only when the certificate is posted again, and not if it is a checkpoint's; it needs a new join.

**Tests.** `bundle_that_only_liars_have_pruned_is_stored_raw`, and `adopted_shard_stops_rebuilds.py` and
`adopted_shard_blocks_read.py` in `checks/regressions/`.
