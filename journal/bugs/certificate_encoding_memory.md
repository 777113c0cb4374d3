# Coding large certificates exceeded the memory limit

**Found by** a model that tested durability.

**Symptom.** A node that joined a chain with 300 validators took 133 MiB under a limit of 64.

**Cause.** A bundle held all 1,024 shards, 16 times its certificates, and the coding library held them again.

**Fix.** [Coding in stripes](shard_bundle_memory.md). The same join takes 40 MiB. The recovered intervals that no stream needs
were limited to eight of any size; they now take at most 2 MiB, unless the newest alone is larger.

**Cost.** A second encoding pass for the node's own shard.

**Tests.** `coding_takes_a_small_multiple_of_the_bundle`,
`recovered_certificates_that_no_stream_needs_are_evicted_by_their_size` and
`checks/regressions/certificate_encoding_memory.py`.
