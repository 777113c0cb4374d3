# A joiner did not wait for a minority of shard holders

**Found by.** A model that read the code. It was reproduced on the state machine, not on processes.

**Symptom.** With 70 shard holders among 220 peers, a joiner reported `history_verified` while it was still adopting their
bundle. An output waited 10 s in all for such holders, however many bundles they supplied, and then omitted certificates.

**Cause.** Only raw certificates renewed the waits for a minority.

**Fix.** `history_verification` stays `incomplete` while offers of shards remain, until three attempts in a row have adopted
nothing. A decoded bundle that adds an awaited height restores the waiting time of the outvoted shard holders.

**Cost.** False claims of shards delay `history_verified` by about 100 s after a start, not 25.

**Not reproduced.** Stale announcements do not hide a small bundle: one current announcement among 100 starts its adoption.

**Tests.** `history_is_not_verified_while_shards_of_a_minority_are_adopted`,
`false_shard_claims_of_a_minority_only_delay_the_verification_of_history`,
`only_a_new_bundle_renews_the_wait_for_a_minority_of_shard_holders`, and
`small_bundle_is_adopted_although_most_announcements_are_stale`.
