# False shards took a node over its memory limit

**Found by** a model that tested liars.

**Symptom.** 64 false shards of 255 KiB from one host took a node to 605 MiB under a limit of 256.

**Cause.** Decoding, and the encoding that checks the root, each held 1,024 whole shards, before any certificate was
verified. The parser also accepted millions of entries.

**Fix.** A shard that is longer than 256 of the ledger's largest certificates allow is a lie. The others are decoded and
encoded in stripes of 1 KiB, and the certificates share the decoded buffer. The parser stops at the first height that is out
of order or outside the interval. The shards and roots are unchanged.

**Cost.** Creating a shard takes a second encoding pass.

**Tests.** `shard_that_is_longer_than_the_ledger_allows_is_a_lie`, `coding_takes_a_small_multiple_of_the_bundle`,
`shards_of_several_stripes_match_the_whole_code` and `checks/regressions/shard_bundle_memory.py`.
