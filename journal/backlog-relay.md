# Relaying a backlog from one source

## Problem

A ledger posts to one node. After an outage of 20 s, [50 followers fell ever further behind](bugs/backlog_collapses_relay.md), although that
node's uplink carries 7.6 times the chain's rate. The simulator had not shown it, because it posts each block to three random nodes.

All figures are simulated with `--tick-ms 5 --fed-group fed --ledger-outage-s 20`, on variants of `scenarios/simulated/backlog.toml`: 64 KiB every
0.5 s, 50 followers with a median uplink of 12 Mbit/s, and one run of seed 1 unless stated. A figure is the followers' median lag in blocks, over the
last fifth of a run of 90 s (150 s for fbac5cc6). Builds that differ only in noise vary by about 2 blocks once they recover, and twofold if they do not.

| Variant | Differs by |
| --- | --- |
| Steady | No outage |
| Tight | The source has 3 Mbit/s, 2.9 times the chain's rate |
| Silent | 20 of 60 peers never answer |
| Pieces | 2 MB every 5 s, 12 Mbit/s, an outage of 150 s (200 s for fbac5cc6), and a run of 350 s (500 s) |

## Options

Each row adds to the last one that was kept.

| Change | Steady | Tight | Silent | Pieces | Verdict |
| --- | --- | --- | --- | --- | --- |
| fbac5cc6 | 78 | 139 | 194 | 54 | It collapses with no outage too. |
| Clients ask a single source first for what only it has, in random order, and retract a waiting request when another peer offers the data | 6.5 | 55 | 47 | 2.6 | Kept. It needs no trust in the source's other clients. |
| The same for a source that has delivered nothing yet | 5.8 | 51 | 44 | 3.0 | Kept: all 50 had asked such a source for the same batch. |
| A full batch of new bodies takes a slot, and its size is estimated for each body | 7.0 | 23 | 51 | | Kept |
| Copies wait while an earlier one is under way; each 2 s of a request's own wait doubles the permitted copies | 6.1 | 5.5 | 8.0 | | Rejected. Slow readers could renew that wait without end. Its step must scale with the transfer time, which one liar can set. |
| Instead, all copies wait once for three times the first one's duration, up to 4 s | 5.7 | 9.3 | 9.2 | 0 | The burst after that wait fills the uplink. |
| Instead, four rounds that double the copies, once for each body | 3.6 | 81 | 6.8 | 0.1 | Kept. Tight has 5 to 7 on five other seeds. |
| The uplink counts as full while it delivers 80% of its last full rate and responses need 2 s | 2.7 | 6.4 | 9.0 | 0.1 | Not kept, since it changes every server and its gain is uncertain: see below. |

On seeds 3 to 6, the rounds alone lower Tight from 14 to 45 blocks to 5 or 6, and Silent from 10 to 52 to 6 to 12. Rounds of up to 4 s instead of 2 gained
about one block in Tight, and double what a withholding recipient costs. Rounds on an idle uplink too gained nothing.

The last row is [`experiments/full-uplink-by-rate.patch`](../experiments/full-uplink-by-rate.patch). With Tight, an outage of 40 s and seeds 1 to 8, it lowers the median lag over a
whole run of 150 s from 14 to 37 blocks to 11 to 25. After an outage of 100 s, 70 followers recovered in 39 s with it, and not within 50 s without. `dunmere-quarter.toml`,
`thin-uplink.toml` and `stampede-tail.toml` changed by under 3 s.

## Wrong guesses

- **The order of requests is the whole cause.** With random order the source still had 10 to 50 responses under way, each taking 5 to 20 s, so no
  recipient could offer anything before the duplicates had started. Two causes were in the server. A batch of exactly 256 KiB counted as a
  body of unknown size, and took no slot. And many connections overflow a short buffer: their losses empty it so often that echoes find
  the uplink idle, so the slots grew from 0.3 to 5.6 MB, which added connections. That feedback was [bounded later](full-uplinks.md#slots).
- **The server should prefer the bodies with the fewest copies.** It was rejected by argument: liars that take the first copies of everything would
  then go before all honest clients. `Busy` for a duplicate was too: a client's backoff doubles with each one, up to 25 s.

## A test that depended on its seed

`returning_nodes_get_a_larger_share` required 12.27 s on seed 0, and failed after this change. Over seeds 0 to 11, fbac5cc6 takes 11.6 to 13.5 s and misses that bound
twice; this design took 11.4 to 13.2 s and missed it three times. The test now requires the same bound of the median of nine seeds, and less than an equal share of each.

## A check that measured its clients

`checks/run uplink` then found a queue of 145 to 186 ms, against its bound of 150 and 65 to 87 before. The first guesses were the rounds and the new estimate of sizes, and neither
mattered. The node had one response under way at a time, and sent a third of what the link carried. The check's relay gave the packets between two clients to the
modem, which returned them through the measured uplink, and the clients now exchange more. Those packets now bypass the modem, with the bounds unchanged.

| Packets between clients, four runs each | fbac5cc6: utilization; median queue, ms | This design |
| --- | --- | --- |
| Delivered directly, as in the check now | 0.96 to 0.98; 81 to 94 | 0.95 to 0.96; 75 to 92 |
| Dropped | 0.95 to 0.97; 78 to 88 | 0.95 to 0.96; 72 to 100 |

## As built

- **Retraction** sends `Cancel`, and the request stays a claim until the refusal arrives. So it downloads no duplicate, and needs no estimate of the queue. Only
  a peer that has delivered before causes it.
- **Rounds** apply to bodies above the last one that a peer has supplied, and only if echoes have shown a queue in the last 30 s. A round lasts twice as
  long as the first copy, and at most 2 s or four blocks. Recipients count by address group, so one withholding host delays a body by one round, and any number by 8 s.
- No message changed. Followers of earlier releases gain only from the server's part.

## Open

- With 200 KB blocks and 3.75 times the chain's rate, or with Silent, the median lag settles at 6 to 12 blocks and single followers reach 24.
- At 2.9 times the chain's rate, one of six seeds had not recovered after 70 s. An outage of 14 blocks raises the p99 of the lag to 23 on three seeds, against 17 or 18 at 7.6 times.
  `short_outage_causes_no_lag_of_20_blocks_behind_a_thin_fed_uplink` is expected to fail for that.
- [A backlog of whole epochs](bugs/backlog_of_whole_epochs.md) had another cause.
- With greedy liars the simulation took too long to compare the options, and only fbac5cc6's collapse (119 blocks) was measured.
