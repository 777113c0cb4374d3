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
  of 4 to 20 s for each doubling of its rate, and stays up to a quarter below the best one. The limit also [throttled fast clients](slow_clients_throttle_idle_server.md#beside-idle-peers-fixed).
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

**That fix did not end it.** In [one run of ab801bae](../stampede-time-2.md#the-run-of-ab801bae), which has the fix, 135 of 1,813 undialable holders lost readiness, for 80 s at the median and 255 s at most. No dialable one did.
Each reported a delivered block over 75 s old, and all had the newest header at 240 s, so they lacked bodies. At 260 s, 87 were not ready at once, and four still were not at the end.

| Medians of undialable holders, 80 to 300 s | Lost readiness | Stayed ready | Lost it at 161e22b3 |
| --- | --- | --- | --- |
| Verified, MB of the chain's 88 | 72 | 88 | 84 |
| From introduced holders; from dialed ones, MB | 43; 22 | 60; 23 | 50; 23 |
| Introduced; dialed holders that send at 200 s | 4; 3 | 8; 6 | 6; 6 |
| Idle share of the machine's cores | 33% | 32% | 40% |

They receive too little from introduced holders, and the 24 dialed ones do not make up for it. By quartile of the number of introduced holders (under 9.4, 11, 12.6, and more), 85, 33, 11 and 6 lost readiness.
That suggested further introduced holders for a lagging follower, but the dialed ones had the capacity: see below.

They are on 103 machines, none on the one holders' machine that was partly unreachable, and their own machines were no busier than others. But steal time was five times that of the earlier run, which may have slowed
their sources. Whether the limit on responses itself lowers the sources' rate was not isolated; the idle share of the uplinks rose from 5 to 9% after the seal.

## The cap on unsent pieces

- **Found by:** a model, in the samples of those runs. Dialable holders of one uplink class sent nearly the same rate to followers, whatever these asked for, and far less than their tiers' share of at least half.
  Undialable ones sent more to a seventh as many followers.
- **Cause:** a server started no piece while its sockets refused two others. That cap predates the slots for pieces. On an uplink that history shares, each slot that a piece could not take went to history, so
  new blocks had about two connections' share. Suppliers got eight ninths of that. A follower that lags supplies nothing, so it shared the rest with the stallers, and depended on its introduced holders.
- **Why the simulator missed it:** its sockets take a piece of 64 KiB at once, as Linux does under the default memory limit. A connection of the testnet buffers 64 KiB, which a piece and its proof exceed.
  On real sockets the cap thus applies to blocks of over 4 MiB, whose pieces are larger, and under a low memory limit.
- **Fix:** while several clients request history, pieces that take a slot neither wait for the cap nor count toward it. Clients whose last response took over 1 s, and twice as long as a typical one, keep their cap of two.
- **Cost:** a dialable holder's uplink carries more new blocks and less history, and an undialable one's the reverse.
- **Test:** `pieces_that_exceed_a_socket_buffer_keep_their_share_beside_history`. Followers got 5 to 26% of an uplink of 1 to 10 MB/s with pieces of 96 KiB, and now get about half.

| KB/s from 120 to 200 s, medians | Uplink of 4 to 6 Mbit/s | 9 to 14 | 22 to 40 |
| --- | --- | --- | --- |
| A dialable holder sends, at ab801bae | 612 | 1,394 | 3,312 |
| Of that to holders, with the p10 and p90 | 212 (175, 272) | 388 (300, 475) | 562 (438, 702) |
| The same at 161e22b3 | 238 (178, 285) | 412 (336, 489) | 600 (450, 778) |
| An undialable holder sends to holders, at ab801bae | 238 (150, 318) | 425 (288, 600) | 788 (286, 1,188) |

At fbac5cc6, idle undialable uplinks made up for the cap. The capped rate was 5 to 10% lower at ab801bae than at 161e22b3; whether the steal time or the limit on the load lowered it is unknown.

| One run each | With the cap | Fixed |
| --- | --- | --- |
| `experiments/shaped-relay-undialable.toml` on processes, side by side on four full cores: the undialable holders' lag after 110 s, median and most | 9.5, 12, and rising | 3.5, 4 |
| The network of the third test above, with simulated sockets that buffer as the testnet's do: share of the dialable uplinks for holders; lag p99, most | 33%; 3, 4 | 42%; 2, 3 |

**No cap for slow clients either** was tried. Their pieces then held the slots, and a fast follower waited 3.5 s in `slow_newcomers_and_a_fast_follower_are_all_served`.
**A fixed threshold of 1 s** for slow clients left pieces of 256 KiB with 12 to 38%, since a full uplink makes every client that slow. The two rows above had that threshold.
**No cap beside a single client for history** was landed first. Two connections have their share there anyway, and the shift in timing failed stall seed 302: a follower's first source and three draws, 6 s apart, delivered
nothing, so it verified nothing for 30.3 s against a limit of 30. An honest source then took 0.4 s. The narrower rule passes that seed, but such a run of draws [remains possible](draws_pick_drippers_in_a_row.md).

## The fix on 500 machines

**No holder lost readiness** in [one run of 1b7c7756](../stampede-time-2.md#the-run-of-1b7c7756). The prediction was that the dialable holders' rate to followers would leave its plateau, and that undialable holders would catch up
through their dialed peers, with no more introduced ones. Both held. The rows are medians from 120 to 200 s, from the samples before their reduction, so they differ slightly from the tables above.

| | ab801bae | 1b7c7756 |
| --- | --- | --- |
| KB/s that a dialable holder sends to holders, on 4 to 6, 9 to 14 and 22 to 40 Mbit/s | 215, 394, 566 | 350, 765, 1,658 |
| The same of an undialable holder | 234, 426, 790 | 173, 255, 473 |
| KB/s that an undialable holder receives from dialed holders; from introduced ones | 93; 271 | 215; 166 |
| Its dialed holders that send, of 23 | 5.7 | 10.4 |
| Its introduced holders | 11 | 10 |
| Its lag in blocks during the whole join: p50, p99, most | 4, 16, 25 | 2, 3, 5 |

**Cost:** liars get 14 to 16% of the dialable holders' uplinks instead of 4 to 6%, and joiners 31 to 36% instead of 57 to 67%. The undialable uplinks make up for that: the joiners' p99 is 318 s in both runs.
Steal time was 7% against 19%, so a cost of about 10 s at the median could be hidden.
