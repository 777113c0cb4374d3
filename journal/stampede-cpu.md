# CPU time in a stampede

**Problem.** `stampede.toml` took 75 s on 950 processes and 32 cores, and its newcomers downloaded 1.29 times what they lacked. The
simulator, which has no CPU limit, takes 31.8 s and 1.094 for the same file. So the CPU causes both misses.

## Instruments

Seven cores of a loaded host, a release build without LTO, `perf record -a -g`, and temporary counters of events and actions.

- **Few joiners:** 280 holders at a quarter of the rate, and 20 joiners. It shows what a holder does besides serving. It was a poor model:
  no holder had a long queue, and 200 honest slices forced elimination. No run of it finished.
- **The replica:** 66 holders and 40 joiners at the original rates, with 128 symbols of 32 KiB and the storage cap disabled. Each holder
  serves as many droplets as in the original. It ends in 30 s, near its limit, so a saving shows as CPU time and not as time to ready.

With a load average over 200 on the other cores, the kernel stopped balancing these seven. The first run left half of them idle and timed
out. Each process is therefore pinned to one core.

## Profile

Before the changes, with few joiners; percent of each group.

| Cause | Holders | Joiners |
| --- | --- | --- |
| Protocol | 27 | 52 |
| Runtime and the test network's shaper | 21 | 4 |
| Kernel: send, with the receiver's side of loopback | 10 | 6 |
| Kernel: `epoll` and context switches | 7 | 0.5 |
| Kernel: receive, connect, accept, close and futex | 4 | 4 |
| Transport and driver | 15 | 5 |
| Allocator and page faults | 6 | 14 |
| Cipher, and decoding | 2 | 7 |
| TLS handshakes: in this window of 8 s, and over a whole run | 1, 3 | 1, 3 |
| Other threads and system calls | 7 | 7 |

| A holder's messages for each served droplet | Few joiners | Replica |
| --- | --- | --- |
| Request and response | 2 | 2 |
| Echo after the response, and its reply | 1.8 | 2.0 |
| Echoes to and from reflectors, and their replies | 8.9 | 1.3 |
| Announcements, in and out | 6.3 | 0.8 |
| Requests for introductions, in and out | 1.4 | 0.2 |
| Connections opened | 0.5 | 0.13 |
| Batches of the driver | 14 | 4.7 |

No function has over 3%. A message costs 170 to 240 µs, against about 2 µs for the protocol's part with warm caches. Every wake-up of one of
hundreds of processes starts cold, and the shaper wakes a node twice for each message. The **roofline** for 35 GB is about 50 s of CPU at 0.7
s/GB on each side, but a million droplets at four messages each cost 700 s at that price on the holders alone. So the number of messages and
wake-ups is the limit, and not any code.

The simulator showed what neither model could: a newcomer made 1,000 dials and had 1,381 disconnects. It replaced peers until it had tried every
address, and each holder dialed it back.

## Options

Replica, one run each; the same build twice differs by up to 15%. CPU seconds of the holders and of the newcomers.

| Change | Before | After | Other effect |
| --- | --- | --- | --- |
| Ticks at a quarter of a droplet's latency, and no pass for a droplet | 84, 91 | 74, 84 | A newcomer: 4,760 to 1,423 passes. With few joiners, the first alone: 578 to 257 ticks. |
| No ticks for cancelled requests | | | With few joiners, a holder: 633 to 469 ticks |
| Full slots rank no client, and a free one ranks them once | | | Not measured alone. It was three scans of all waiting clients for each event. |
| One echo for up to four small responses, and rarer reflector echoes | 74, 84 | 79, 89 | A holder sends 910 echoes instead of 2,010. **No gain in CPU time by itself**: the batches became smaller. |
| **Wake-ups at most every 20 ms** while requests wait for seconds | 79, 89 | 65, 79 and 67, 77 | |
| **Also a holder with 12 clients that is slow, or has no request waiting**; on a later commit | 62, 72 and 59, 63 | 56, 66 and 54, 66 | The cores were saturated. |
| The same on every node at all times | | 58, 70 and 62, 75 | Rejected: it would slow every fast exchange. |
| The same, at 50 ms | | 53, 65 | Rejected: peers would measure it as a queue in their uplinks. |
| No replacement of peers among loaded holders; a loaded holder confirms one address in 2 s | | | Simulated, with the rows above: a newcomer's dials fell from 1,000 to 590, and a holder's from 172 to 40. |
| Fat LTO and one codegen unit, against the thin LTO of releases | 54, 67 and 60, 72 | 51, 64 and 54, 66 | Rejected: within the noise, and a build takes 264 s on 32 cores. |
| The shaper's timer wakes the node directly, and a small message skips its task; thin LTO | 54, 67 and 60, 72 | 47, 56 and 54, 65 | This is the instrument and not the product. The links are the same. |
| Huge pages for the heap (`glibc.malloc.hugetlb=1`), first 12 s with few joiners | 112, 19 | 110, 19 | Rejected. The guess was that TLB misses dominate. |

The whole scenario, simulated with `--tick-ms 5`, one run each: the slowest newcomer went from 31.8 to 33.0 s, the slowest returning node from
15.1 to 19.1 s, and the newcomers' download from 1.094 to 1.070. That is the cost where CPU time is free. The fastest quarter of the uplinks is 78%
used instead of 84%, probably because joiners find fewer of those.

On 32 idle cores, three alternating runs each; CPU seconds. ddd2fdb1 has every chosen row but the shaper's, and fat LTO.

| Commit | Holders | Newcomers | Newcomers' download |
| --- | --- | --- | --- |
| 976961b8, before; from an earlier comparison | 1,054 to 1,079 | 824 to 844 | 1.29 |
| ddd2fdb1 | 638, 566, 571 | 611, 475, 478 | 1.07 |
| d449e94, the first version | 924, 861, 850 | 750, 683, 692 | 1.095 |

Then with the shaper's row, wider wake-up moderation and the default profile, in a second comparison:

| Commit | Slowest newcomer, s | Holders | Newcomers | Newcomers' download | Returning nodes' download |
| --- | --- | --- | --- | --- | --- |
| 154397d4 | 42.8, 40.5, 40.1 | 568, 549, 518 | 537, 493, 460 | 1.076 | 1.14 |
| d449e94 | 70.6, 69.9, 60.5 | 933, 942, 801 | 730, 721, 645 | 1.096 | 1.12 |

The medians have a ratio of 0.58, and the pairs 0.61, 0.58 and 0.66. The targets of 40 s and 450 CPU s are still missed, and the cores still 95% busy.

### Fewer echoes

`serve/modem_tests.rs` has the rivals' use of a 3 MB/s uplink, with all clients replying and with a third silent.

| Design | All reply | A third silent | Echoes in 20 s |
| --- | --- | --- | --- |
| An echo after each response, and every 50 ms to a reflector | 100% | 91% | 2,223 |
| Only the reflectors' interval grows, with the waiting clients | | 84% | |
| A response without an echo holds its slot for the last measured duration | 96 to 97% | 84 to 90% | 390 to 600 |
| **A reply also ends the responses that were sent earlier** | 100% | 94% | 560 |

The timer oscillated: a long sample held all slots longer, and the queue drained. The cumulative reply needs no timer, and a silent client no longer
holds a slot. With 256 KiB droplets it delayed a light client by 852 ms instead of under 700, so one echo covers at most 144 KiB. At 300 KB/s any
reduction cost 1 to 4% of the uplink, so it needs 24 responses a second. A first condition, that echoes see a queue, never held on the
test network, whose small packets pass the queue as in a router with fair queueing.

### Not built

- Announcing a small block once, with its body, would save a third of the announcements, and cost a round trip for each hop.
- Several droplets for each request would divide every cost above. A joiner has about one request at each holder, so the planner would
  have to choose fewer holders. Droplets of the default size are eight times as large as this scenario's.

## The first round

`perf record -g` with frame pointers, on 330 holders and 16 joiners of `stampede-quarter.toml`, on 6 saturated cores of a
busy host. Joiners took 19.7 s/GB. Droplets have 32 KiB there, so each cost per message counts eight times.

| Joiners | % |
| --- | --- |
| Rebuild scheduling | 11 |
| The solver | 11 |
| `sendto`, with the receiver's side of loopback | 11 |
| The allocator | 10 |
| The rest of a protocol pass | 10 |
| Peeling and hashing | 8 |
| Page faults | 4 |

In the whole of `stampede-quarter.toml`, holders took 2.7 times as much CPU time as joiners. A fifth of theirs was wake-ups
of the runtime, and no function of the protocol's pass exceeded 2%.

### Its options

One run each, so differences under 10% are noise.

| Option | Joiners, s/GB | Result |
| --- | --- | --- |
| None | 19.7 | |
| A tick of a quarter of a droplet's latency | 19.5 | Dropped. The guess was that scans on each tick dominate, but a pass kept its 21%. |
| `mimalloc` | 18.6 | Dropped. The allocator's share fell from 9.6% to 7.0% in joiners and rose from 6.4% to 7.4% in holders, which also grew by 2 MiB. |
| No huge page for a scrub's buffer | not run | Kept. Clearing it took 2% of a holder's time. |

The target is missed. The largest avoidable part is elimination, about 17% with its planning, in a network that could peel.
