# Slow clients throttle a server with an idle uplink (open)

- **Found by:** a model that tested [the limit on a server's load](unbounded_slots_starve_followers.md). Release 0.3.0 has it too.
- **How it showed:** a server's only peers were 24 newcomers with full downlinks of 1 Mbit/s. A newcomer with an unlimited link got 65 KB/s.
- **Cause,** from the code: the first five peers echo the server's probes, and no later one replaces them. The queues of their downlinks count as the server's own.
- **Fix:** none was tried for that case.
- **Test:** `checks/regressions/slow_clients_throttle_idle_server.py`, which is expected to fail.

## Beside idle peers (fixed)

- **How it showed:** with five idle followers as well, a fast rebuild of 35 MB took 3.0 s at the mean and 10 s at worst, against 1.9 and 3.3 s before the limit on the load
  (30 rebuilds each, on shared cores). On contended cores, 3 of 6 runs had one of over 20 s, against none.
- **Cause:** the slow responses filled that limit, so each response to the fast client waited for one of them to end. The slots did not grow meanwhile.
- **Fix:** the limit does not apply to a client for 1 s after a response at whose rate the largest one under way would take under 0.5 s, and the slots grow for its requests.
  A full uplink at the limit gives no client that rate.
- **Cost:** the fast client's first response still waits for a slow one. A liar that replies to an echo before it has the response gains the share of one connection for 1 s.
- **Test:** `fast_client_does_not_wait_for_the_responses_of_slow_ones`. On processes, 16 such rebuilds took 1.3 s at the mean and 6.1 s at worst without the fix, and 1.1 and 1.8 s with it.

In the unit test's model, at ten start times beside 24 clients of 1 Mbit/s. The last row's slow clients differ in rate by up to a quarter; in the others they end together.

| Variant | MB for the fast client in its first 2 s: median, least |
| --- | --- |
| No limit on the load | 47, 45 |
| The limit | 1.5, 1 |
| Only the slots grow while slow responses fill the limit | 1.5, 1 |
| Overtaken responses never count | 22, 1 |
| They do not count for clients that are not known to be slow, and the slots grow | 42, 11 |
| **The fix** | 46, 29 |

The two rivals stall whenever new slow responses take the freed capacity, since only a fast response can overtake them. One false echo would also lift their limit for every client.
