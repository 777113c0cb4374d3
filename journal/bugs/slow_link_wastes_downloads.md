# A rebuild on a very slow link discards most of its download (partly fixed)

- **Found by:** a model that reproduced [slow_link_false_unavailable](slow_link_false_unavailable.md). The last release has it too.
- **How it showed:** behind `tc` at 256 kbit/s, a newcomer verified 0.8 of 15 MB in six minutes, and at 128 kbit/s no droplet.
- **Cause:** the window holds at least 32 droplets, and silent requests do not count in it. So many connections share the link that
  some get no byte for 45 s. They are closed, and their partial droplets are lost.
- **Fix:** while the median of three or more address groups takes over 60 s for a droplet, the window has the
  [cap of a download limit](download_limit_stalls_join.md), computed from the measured rate. The cap rises with the rate, so it ends
  with the first fast response. It also continues the state of congestion, or its few requests would cause a false report of
  unavailability.

The time of one epoch of 32 MiB in the simulator, with 30 holders and one seed; the fix was not run behind `tc`:

| Downlink, kbit/s | Limit, s | ddf3207, s | Before the fix, s | After it, s |
| --- | --- | --- | --- | --- |
| 256 | 1,060 | 1,548 | 1,528 | 1,389 |
| 128 | 2,128 | 5,338 | 4,840 | 2,926 |
| 64 | 4,316 | over 20,000 | over 20,000 | 8,639 |

- **Cost:** honest holders that each send under 2 KB/s get few concurrent requests.
- **Left:** the cap needs whole droplets from three groups. At 64 kbit/s those took about 55 minutes.
- **Not chosen:** a cap from a low rate or from unfinished responses alone. Dripping liars cause both, and would then hold the few
  requests for minutes on a fast link.
- **Tests:** `rebuild_at_128_kbit_s_verifies_half_of_its_download`. `rebuild_at_64_kbit_s_verifies_a_quarter_of_its_download` is
  expected to panic. It requires that share of eight seeds; six of them reach it, and two get 0.05 and 0.11.
