# Holders lost readiness in a stampede, behind sources that did not lag

- **Found by:** a model, in the third run of the stampede on 500 machines, at 161e22b3.
- **How it showed:** 60 undialable holders lost readiness, for 10 s at the median and 110 s at most.
- **Cause, on the server:** echoes pass the queue of a fair-queueing uplink, so the slots grew until no request waited. [The earlier bound](hidden_queue_starves_followers.md)
  applied only while the server itself lagged, and the dialable holders rarely did. A piece then had the share of one connection among 72. With no request waiting, the tiers ordered nothing,
  and the server announced `Idle`.
- **Cause, on the follower:** a late body's last pieces were hedged once, and only if they took twice the latency of the median peer, which was 5 to 8 s. A body so waited 20 s
  for one piece, beside idle sources of 0.3 s.
- **Fix:** `serve/load_limit.rs` doubles or halves the bytes under way in rounds, by whether the total rate follows. Responses that a faster client has overtaken keep no new block waiting.
  A follower beside any loaded peer hedges the last eight pieces against its best other source, up to three times.
- **Cost:** a follower in a stampede downloads 4% of the new blocks twice, instead of 2 to 5%. If every client needs over 1 s for a response, a fast server takes a round
  of 4 to 20 s for each doubling of its rate, and stays up to a quarter below the best one.
- **Tests:** `node_that_does_not_lag_bounds_its_responses_although_echoes_pass_its_queue`, `late_body_leaves_sources_of_the_typical_speed_for_a_fast_one` and
  `holders_stay_near_the_tip_while_joiners_fill_fair_queueing_uplinks`. `bound_on_responses_grows_while_slow_clients_limit_the_rate` bounds the cost.

## Evidence

In the machines' samples, those holders had about 25 dialed holders, which together supplied 2 to 3 MB in 20 s: a piece from each every 13 s. Their lag also fell by up to eight
blocks within 20 s in which they verified only four blocks' bytes, so nearly complete bodies had waited for single pieces.

The simulator had only first-in first-out links, and so had not shown this. It now has `--fair-queueing`. The table is the network of the third test, one run each. The first rows had
the limit without its later exemptions for fast responses.

| Variant | Lag p99, max: dialable | Undialable | Duplicates of an undialable holder, MB of 43 | An undialable returning node resolves, MB |
| --- | --- | --- | --- | --- |
| Before, first-in first-out | 3, 4 | 3, 5 | 1.1 | 160 |
| Before, fair queueing | 9, 11 | 7, 8 | 2.2 | 151 |
| Only the hedges | 6, 9 | 6, 7 | 3.9 | 150 |
| Only the limit | 4, 4 | 4, 5 | 1.0 | 155 |
| Both | 3, 3 | 3, 3 | 1.9 | 158 |
| Only later deadlines for the bodies after the first missing one, so that slow sources get them: not kept | 7, 9 | 7, 8 | 2.4 | 156 |

## Not built

- **Further introduced holders for a lagging follower.** The samples suggested it: 9 such peers against 11. But the traced followers had 20 to 35 sources, and their fastest were often idle.
- **A bound by the duration of responses.** Slow clients lengthen them as a full uplink does, and a base duration that is measured under load only rises.

## On 500 machines

**The bug is open.** In [one run of ab801bae](../stampede-time-2.md#the-run-of-ab801bae), which has the fix, 135 of 1,813 undialable holders lost readiness, for 80 s at the median and 255 s at most. No dialable one did.
Each reported a delivered block over 75 s old, and all had the newest header at 240 s, so they lacked bodies. At 260 s, 87 were not ready at once, and four still were not at the end.

| Medians of undialable holders, 80 to 300 s | Lost readiness | Stayed ready | Lost it at 161e22b3 |
| --- | --- | --- | --- |
| Verified, MB of the chain's 88 | 72 | 88 | 84 |
| From introduced holders; from dialed ones, MB | 43; 22 | 60; 23 | 50; 23 |
| Introduced; dialed holders that send at 200 s | 4; 3 | 8; 6 | 6; 6 |
| Idle share of the machine's cores | 33% | 32% | 40% |

They receive too little from introduced holders, and the 24 dialed ones do not make up for it. By quartile of the number of introduced holders (under 9.4, 11, 12.6, and more), 85, 33, 11 and 6 lost readiness.
So further introduced holders for a lagging follower, rejected above from the simulator's traces, is the next design to try.

They are on 103 machines, none on the one holders' machine that was partly unreachable, and their own machines were no busier than others. But steal time was five times that of the earlier run, which may have slowed
their sources. Whether the limit on responses itself lowers the sources' rate was not isolated; the idle share of the uplinks rose from 5 to 9% after the seal. No test on one machine shows the remaining loss.
