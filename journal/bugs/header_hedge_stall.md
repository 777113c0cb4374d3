# Two nearby peers passed the hedge of a header between them

- **Found by:** a model that tested lying peers.
- **How it showed:** a node got no header in 75 s beside 12 honest peers.
- **Cause:** a hedge went to the source with the best estimate, which a nearby liar always has, and cancelled the earlier
  request. Every timer belonged to a request, so each hedge started it again.
- **Fix:** each need has a deadline that only a verified response ends (`fetch/deadlines.rs`): 2 s plus four typical
  latencies, or plus twice the delay on the local link. Past it the engine draws a source among the address groups that it
  has asked least, every second time among outbound peers. The draw includes peers that the consumer had left out as suspect
  or implausible. From then on a hedge cancels nothing, and an unverified response cancels no request that is on time. The
  typical speed and the load of the peers count each address group once.
- **Failed attempts:** doubling the timeout after each draw was rejected: a liar that claims a block before it exists would
  raise it for the honest peers.
- **Cost:** liars can still delay each need by a timeout for each draw that they win. They could also
  [extend that timeout](liars_extend_need_timeout.md).
- **Simulated cost:** seconds to ready at p99, and the largest download ratio, with `--tick-ms 5` and each scenario's seed.
  The second figure includes all fixes of stalls by one host.

  | Scenario | Seconds | Download ratio |
  | --- | --- | --- |
  | `poison` | 19.7, 19.5 | 1.064, 1.053 |
  | `stopping-set` | 9.1, 9.1 | 1.017, 1.015 |
  | `slow-link` | 42.0, 42.8 | 1.028, 1.040 |
  | `thin-peers` | 40.8, 40.4 | 1.008, 1.012 |
  | `slow-uplinks` | 20.1, 20.8 | 1.127, 1.140 |
  | `false-raw-offer` | 6.7, 6.1 | 1.308, 1.448 |

- **Tests:** `header_arrives_although_nearby_liars_pass_the_hedge_between_them`,
  `many_connections_of_one_host_count_once_in_the_typical_speed_and_the_load`, `checks/regressions/header_hedge_stall.py`.
