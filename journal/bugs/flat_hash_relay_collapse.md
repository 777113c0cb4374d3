# With a flat hash, a home uplink sent ten copies of each block

**Found by.** A model that tested the network and field reports.

**Symptom.** 14 followers of a node with 10 Mbit/s fell behind for good on a chain of 3.2 Mbit/s.

**Cause.** Two more copies started each second, whatever their size. They shared the uplink, so none ended early enough for its
client to forward it, and a response that has started cannot be cancelled.

**Fix.** Large new bodies go one at a time, and the limit doubles only while the measured total rate rises
(`serve/body_limit.rs`). That needs no queueing delay, which an upload limit or a router with fair queueing hides.

**Failed attempt.** With the limit alone, each freed place went to another copy of the same body just before its cancellation
arrived. Another body now goes first.

**Cost.** A fast uplink needs 4 s to reach 16 copies at once. Slow readers can delay a doubling by two blocks.

**Tests.** `home_uplink_keeps_up_with_whole_bodies`, `fast_uplink_sends_whole_bodies_to_many_slow_followers_at_once`,
`slow_readers_do_not_stop_whole_bodies`, and `checks/regressions/flat_hash_relay_collapse.py`.
