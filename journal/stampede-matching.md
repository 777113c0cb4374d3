# Who is connected to whom in a stampede

## Problem

On [500 machines](stampede-time.md), undialable holders had 44% of the honest uplink and were 15 to 49% idle, while the median undialable joiner had no introduced
holder and took twice as long as a dialable one. Most closed connections were refusals or evictions.

The first guess was that holders' sockets were full of spent clients. The simulator did not agree with the machines, though: its joiners had 10 to 20 introduced holders.
A run of 80 processes then showed [undialable nodes that took themselves for dialable](bugs/early_open_proves_dialability.md), which the simulator cannot show. That
is probably the largest cause, and partly an effect of how the test network emulates routers. The other causes are below.

## Design

| Cause | Change |
| --- | --- |
| A holder stopped its offers once it was contended for 40% of the time, until that fell to 10%. | It offers whenever no request for history waits. |
| It also stopped at a lag of 5 blocks, below the median of the simulated quarter. | It stops at 10. |
| A client kept one of about 16 sockets by any request in 15 s. | While its peers are loaded, a holder with a spare uplink replaces clients after 3 s, once they fill its sockets. |
| Half of the simultaneous opens fail, and a holder had 128 failures. | Each peer that has exchanged data refunds one. A third party's subnet still gets one attempt in 10 minutes. |
| An offer stayed until it was matched, so silent introducers would collect all six. | While peers are loaded, it moves after 3 s. In a test with a third of them silent, a holder made 12 attempts without that and over 50 with it. |
| Other joiners filled a joiner's count of introduced peers, and it withdrew its requests. | Among loaded holders it keeps them, unless its own link is full. |
| A joiner that lacked only unsealed bodies became a follower, and trimmed its holders. | It stays a joiner until it lacks only the newest 20, and a request for older bodies makes it a client. |
| 2,000 joiners dialed for 400 slots each, and about 190 exist. | Once loaded holders refuse or evict it, a joiner keeps `symbol_count / 8` connections, and one fewer for each second in which that lasts, down to half. It replaces peers that idle for 5 s. |
| A follower that lacked one peer dialed as often as a joiner. | A refusal costs it up to four times as much of its budget. |
| Dialable joiners met only by chance. | One with fewer than 12 partners among loaded holders leaves offers too. |

No peer can claim anything new, apart from the bit of the bug above. Liars can refuse dials, but the lower target also needs a third of the dialed holders to announce `Serving`, and at first most dialed peers
to be serving or joining. The first build lacked that majority, so a third of liars could have limited a lone joiner.

## Results

On the machines, with all changes to serving, fetching and the seal up to 0a1b9987, so these are not the gains of matching alone. That build lacks the decline below
`symbol_count / 8`. Counts are medians at 140 s of the run; closed connections are means of those that the samples caught.

| | fbac5cc6 | 0a1b9987 |
| --- | --- | --- |
| Median time of returning nodes: dialable, undialable | 215, 432 s | 272, 278 s |
| An undialable returning node's dialed and introduced honest holders | 36, 0 | 62, 9 |
| The 90th percentile of its dialed holders | 201 | 99 |
| Idle share of undialable holders' uplinks, 80 to 200 s and 200 to 380 s | 15%, 29% | 2%, 12% |
| Refusals and evictions of an undialable returning node | 976 | 497 |
| Refusals by a dialable holder, of joiners and liars | 948 | 373 |

In that run every holder lost readiness: the idle uplinks had carried the new blocks, and the order of service did not protect those on a full one.

The own gain of the table's changes is small in the simulator, which never had the bug, and whose affordable networks have so few joiners that each reaches every dialable holder. One run
each, with `--tick-ms 10 --max-address-count 512`. The first two rows are 0af82e33 with and without the changes, which were not measured apart.

| `scenarios/simulated/home-stampede-scarce-slots.toml` | Slowest joiner | Dials of an undialable returning node | Slowest, without `max_connections` |
| --- | --- | --- | --- |
| Without the changes | 121 s | 966 | 123 s |
| With them, and a fixed lower target | 122 s | 815 | 120 s |
| Also the declining target, on a later build with other gains | 114 s | 701 | Not run |

Sweep seed 940036 has nine fast dialable joiners. Each now has all eight others as partners instead of up to three, and the slowest takes 239 s, or 3.8 times its limit instead of
4.7; its holders still send about five copies. `returning-small` takes 151 s, against 153.

## What failed, and what was not built

- The first rule released a client whenever fewer than six sockets were free. In `returning-small`, holders with 6 clients and 20 other introduced peers then released 27 for each joiner, which
  could not attempt a holder again that had supplied nothing.
- A copy with 80 inbound slots was useless: its followers alone filled them. The changes were neutral there (117 s against 119), and bytes lost on closed connections rose from 1.8 to 2.5%.
- A cap on a joiner's standing requests would equalize the matches, but its requests would collect at introducers that match none.
- Dividing slots by a claimed need would give them to liars. While all uplinks are full, the last joiner's time does not depend on who finishes first, so protected slots still go by age.
- Dialable joiners have about twice as many peers as undialable ones, and receive more control traffic: 1.15 times what they lack.
- Poisoners that restart under new keys, and liars that rebuild the sealed epoch, hold up to half of a dialable holder's slots after the seal. Few holders have caught them lying.
  `old_clients_that_supply_nothing_do_not_keep_half_of_the_slots` is expected to fail for that.
