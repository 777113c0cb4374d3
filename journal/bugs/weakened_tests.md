# Tests were weakened

A model that reviewed the history of the tests found these.

| Test | What was weakened | Now |
| --- | --- | --- |
| The fuzzer's lying host | Commits a7b552c and 3cdc585 took its 80 keys and its greed. | Both are in the `lying-host` cases, 14 of seeds 0 to 199. The `faults` cases are unchanged. |
| `peers_that_were_overloaded_replace_dripping_ones` | It ran 3 seeds, and 2 of 12 failed. | It runs all 12, with the same limit. |
| `utilization_and_queue_delay_are_those_of_linux` | The tolerance of 30 ms became 25% for all 30 values. | 30 ms again. One p90 is compared with Linux's range over eight runs. |
| `node_at_its_monthly_upload_limit…` | Its lower bound fell from 15/16 of the limit to half. | 15/16 again, since [the transport has a quota](full_disk_resets_upload_limit.md). |
| The `output-files` check | Every prefix got all certificates. | That is right, since a refusal for certificates would hide an accepted forgery. But no case required completing a file that lacks only certificates that no node has. One does now, and a refused file must be unchanged. |
| `overload_keeps_the_uplink_full_and_the_latency_bounded` | Its p90 no longer includes the wait in the queue. | Replaced. The old figure needed refusals, which restarted the clock; by Little's law no server meets it without them. The whole wait is now bounded for every request: by 700 ms for a client below its share, no longer only at p90 (`overload_does_not_delay_clients_below_their_share`); by one round of the other clients plus 700 ms for a busy client with one request (`overload_delays_no_request_by_more_than_one_round_of_the_other_clients`); and by `overload_starves_no_request` for the rest. |
| `short_queue_gives_a_client_half_of_its_share…` | Its queue no longer overflows. | Replaced by `overflowing_queues_leave_a_client_half_of_its_share…`: the same workload and bounds on the whole server, whose queues overflow by refusing the greedy clients. |
| `dripping_peers_pass_for_a_slow_link…` | It expects `Lagging`, not `Overdue`. | Replaced, since only silence is overdue now. Two tests assert what `Overdue` stood for. After 10 s, all 40 needs go to other peers three ticks after a fast request, and only a part without it (`every_dripping_claim_is_replaced…`). After 1 s none does, until three ticks after a fast request; then 32 do, which fills the window (`replacements_of_dripping_claims_fill_the_window…`). They cover the engine's hedges; the `stalls` cases cover a rebuild's own. |
| `connections_share_the_rate_equally` | Replaced for long buffers only. | Not restored. The round-robin link is gone. `busy_connections_share_a_short_buffered_link_as_on_linux` adds short buffers, and **is expected to fail**: one of eight connections takes 5.8 times its share, against at most 2 on Linux. That is an error of the simulator alone. Its [known correction](../simulated-tcp.md) failed three other tests, and was not tried again. |

**Why greedy cases did not end.** Each key of the host has its own link, which could be unlimited, and the keys are greedy toward each
other too. The cost of a run grows with its bytes, so the `lying-host` cases limit those links to 100 Mbit/s. This cause was read in
the code: the seed that took over 17 minutes was not recorded.

**Liars that stall.** The `stalls` cases add liars that drip, pass hedges and rotate keys, and require verified progress every 30 s.
With the [deadlines on progress](header_hedge_stall.md) disabled (`TIMEOUT_MARGIN_S` = 1e6), 18 of seeds 0 to 199 fail. With them, the
cases found [liars_extend_need_timeout](liars_extend_need_timeout.md).

**The sweep seed that timed out** is one of 930000 to 930035, and its number was not recorded. With `--tick-ms 25
--max-address-count 512`, seven of the smallest ended on 71e0663, and two of them time out. Neither stalls. The timeout is five limits,
and the limit assumes that joiners share one copy of history perfectly, which they do not.

| Seed | Joiners | Limit, s | Timeout, s | Time for the holders alone, s | At the timeout |
| --- | --- | --- | --- | --- | --- |
| 930018 | 13 | 73 | 384 | 763 | The holders' uplinks are 96% busy, and every joiner verifies 2 to 8 MB/s. ddf3207 times out too. |
| 930024 | 5 | 54 | 304 | 304 | Four joiners are ready, and the fifth has 86% of the blocks. |

Two more seeds did not end in 20 minutes, and the other 27 were not run to their end.
