# Slow readers with a common limit stopped whole bodies

- **Found by:** a model that tested the fix of `flat_hash_relay_collapse.md`, which caused it.
- **How it showed:** with a flat hash, 12 of 36 clients read new bodies at 700 KB/s in total. No follower got a block for 15
  to 21 s, and in most runs they lost readiness.
- **Cause:** a constant total rate looks like a full uplink, so the limit on large bodies stayed low. Only a response to a
  faster client shows the difference. Each doubling went to another slow reader, since idle time had put them first in the
  fair queue.
- **Fix:** during a doubling, large bodies go to drawn address groups among those whose last response was not slow.
- **Failed attempts:** a draw that left out the last large body excluded the followers that needed it. A draw among all
  clients failed `fast_uplink_sends_whole_bodies_to_many_slow_followers_at_once`. Giving the second large body to a client
  that took its last one within 1 s left stalls of 2 s in the test, since a slow reader can still take the first. Probing as soon as the
  rate falls did not shorten them. Giving such clients the first body too would let fast liars keep newcomers from ever being served.
- **Left:** each draw that a slow reader wins still delays new bodies by about three blocks. The server can tell them from a
  full uplink only by sending more copies, which is what caused the collapse. Readers that clear their record
  with a fast response were not tested.
- **Tests:** `slow_readers_with_a_common_limit_do_not_stop_whole_bodies`, `checks/regressions/slow_readers_hold_body_limit.py`.
  `slow_readers_with_a_common_limit_do_not_delay_whole_bodies` is an expected failure.
