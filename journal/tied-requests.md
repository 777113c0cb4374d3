# The end of a rebuild among loaded peers

## Problem

In a stampede, the last joiners took far longer than the median, and a tenth of a joiner's download was waste. The first guess was that hedges
duplicate too much and that joiners' uplinks idle. Counters in the simulator showed neither: duplicate droplets were 3% of the needed ones, and
the 30% idle share of joiners' uplinks was nearly all the time before their start. A trace of each epoch's state every 2 s showed these causes.

| Cause | Evidence |
| --- | --- |
| The last requests of an epoch waited in long queues, while other peers had no request. | The slowest joiner had requested full rank after 38 s, and needed 26 s more, beside 55 to 88 holders and 9 to 30 offering joiners. A request counted as late after 12 to 24 s, since a hedge might be a duplicate. |
| The solver fetched again what had come from holders that were since evicted or late. It takes their missing offers for withholding. | The same joiner had full rank after 58 s, and then requested 13 further droplets. |
| An epoch that had no holder in its first second ran the solver, and then stayed with the solver's batches. Those count no rank and ignore offered symbols. | A fifth of all symbols arrived in that phase. |
| The link's window was full of requests that waited at their peers. | Joiners at 1.5 of 25 MB/s had no room in it when holders became free. |
| With too few holders for either method, a joiner only peeled. | The slowest had 24 holders and 10 requests. |
| A joiner with a full uplink made no offer, so its first clients kept it. | The slowest joiners had 5 to 8 offers, and the fastest 23. |
| A staller that sends all but the last byte was asked again after each reconnection. | A third of the unfinished bytes in a minute. In the quarter, 8 such holders reconnect 14 times each, which is 30 of a joiner's 37 MB. This is a count, not a measurement. |

## Design

A request that has not started costs no bandwidth, and the fair queue keeps a client's turn when it is cancelled. So at the end a joiner leaves the
request in the queue and also asks others, as in Dean and Barroso's tied requests. The plan counts only responses that have started, and the
first byte of one cancels the requests that it makes useless. Each 0.5 s adds at most one request for each missing droplet. So peers that answer
at once cause no duplicate, and the number of ties follows the length of the queues without an estimate.

- Ties begin only when memory allows no further request in any epoch. Before that, a distinct request is always better.
- Only requests to peers that announce a load are tied, and none while the link's window is full. A full local link delays the first byte too.
- A false load gains a liar nothing: its request stays, and one more peer is asked.

## Results

`cistern-sim run scenarios/simulated/home-stampede-unsealed.toml --tick-ms 5 --max-address-count 512`, on 2d323ae2, one run each. The limit is 24 s.
The base ran twice, with different random sequences, so differences under 3 s are noise.

| Variant | Slowest joiner, s | Undialable returning, p50, s | Duplicate and late droplets, MB of 9,640 |
| --- | --- | --- | --- |
| Base | 59.8, 63.6 | 50.3, 49.3 | 300 |
| Only the budget for addresses that time out | 58.5 | 49.7 | |
| Only the two changes to the solver | 59.9 | 49.0 | 140 |
| Those and ties | 55.0 | 47.4 | 230 |
| Also a cancellation at the first byte, not at the next tick | 55.2 | 47.6 | |
| Also a queued request counts a quarter in the window | 55.4 | 46.7 | |
| Also unpeelable droplets while joiners offer symbols | 53.5 | 46.7 | |
| Also offers to joiners that are far behind: **chosen** | 52.9 | 47.2 | |
| Ties and the solver's changes, with offers to all whatever the backlog, and ties on a full window: rejected | 65.9 | 54.0 | 350 |

The last row queues every partner at every joiner, and so makes all latencies long. The answers to lagging joiners move time from the dialable
joiners to the others: the groups' medians are 41 to 47 s, against 38 to 49 s. A run is too short for the budget to act, since it needs two timeouts.

Other scenarios, one run before and after, with other changes in between: `crowd` 43.0 and 41.0 s, `poison` 20.1 and 19.6 s, `thin-peers` 40.0 and 40.9 s. `home-link` took 36.2 and 37.4 s
on its seed, and the same 36.1 to 36.6 s on seeds 1 to 3.

`crates/protocol/tests/protocol/stalls/endgame.rs` and `fetch/tests.rs` have a test of each rule.
