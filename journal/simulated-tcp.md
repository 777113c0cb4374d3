# TCP in the simulator

## Problem

On 241 machines, 43f87ef took 160 s for a rejoin with its uplink window and 90 s without. The simulator said 108 and 110.
Its links served connections in round-robin order, so one connection took a whole uplink at once, a small message never
waited, and nothing was lost.

## Design

| Question | Choice | Rejected |
| --- | --- | --- |
| Congestion control | BBR 1, which the machines run. It has no slow start after idle: a connection resumes at its old share. | CUBIC, not built. It differs a lot (below). |
| Granularity | A segment is 4 to 45 packets, a quarter of a round trip at its pacing rate, with one ACK. | At least 2 packets: the same results. At least 11 (16 KiB): a median queue of 358 ms where Linux has 210. |
| Loss | A dropped segment travels on with no length, and returns as its own negative ACK. | Timers and a scoreboard. |
| Buffer | `queue_ms`, by default the machines' 55 ms, and at least 32 KiB. | |
| Headers and ACKs | They take no link time, since a scenario's rates exclude headers. **The model moves `limit_s` by a factor of 1.** | |

## Against one kernel

`experiments/measure_tcp.py` on Linux 7.3: 70 ms round trip, `tc tbf`, 60 s, the mean of at least two runs. A server sends
one response on each of a number of slots, in turn over its connections. Each cell has the utilization, and the median and
p90 queue delay in ms. A unit test repeats the simulator's column.

| Buffer, ms | Mbit/s | Slots of connections | KiB | Linux, BBR | Simulator | Linux, CUBIC (one run) |
| --- | --- | --- | --- | --- | --- | --- |
| 500 | 11.3 | 1 of 1 | 256 | 0.72, 38, 103 | 0.72, 42, 107 | 0.72, 54, 158 |
| 500 | 11.3 | 1 of 16 | 256 | 0.69, 26, 102 | 0.69, 35, 106 | 0.46, 2, 23 |
| 500 | 11.3 | 2 of 16 | 256 | 0.98, 165, 220 | 0.97, 161, 207 | 0.76, 12, 62 |
| 500 | 11.3 | 4 of 16 | 256 | 0.99, 152, 238 | 0.99, 166, 294 | 0.96, 85, 164 |
| 500 | 11.3 | 16 of 16 | 256 | 1.00, 210, 243 | 1.00, 209, 250 | 1.00, 446, 496 |
| 500 | 6.6 | 3 of 24 | 64 | 0.99, 96, 103 | 0.99, 105, 128 | 0.87, 15, 35 |
| 55 | 11.3 | 1 of 16 | 256 | 0.66, 2, 16 | 0.62, 4, 19 | 0.46, 2, 23 |
| 55 | 11.3 | 2 of 16 | 256 | 0.84, 22, 52 | 0.83, 21, 55 | 0.76, 9, 36 |
| 55 | 11.3 | 4 of 16 | 256 | 0.95, 49, 55 | 0.97, 43, 58 | 0.97, 27, 49 |
| 55 | 11.3 | 16 of 16 | 256 | 0.99, 54, 55 | 1.00, 53, 56 | 1.00, 49, 53 |

The model was adjusted on these same cases. Where it disagrees:

- **A short buffer is too unfair.** It takes any segment while it is below its limit, so the connection with the largest
  segments wins: 5.8 times its share among eight long transfers, where Linux's best gets 1.5 to 2. Requiring half of a segment
  to fit corrects that, and keeps the table within the test's tolerance; requiring all of it does not. It is not applied yet,
  because three simulator tests failed with it, for causes that were not examined.
- It retransmits too much in a short buffer: 0.31 of the bytes against 0.22 with 16 connections, and 0.67 against 0.29 with 24.
- With two slots, it is marginal whether connections leave BBR's startup. Small changes of the rate or the size move the
  simulator's median from 98 to 187 ms, and Linux's from 131 to 179. At 28 Mbit/s and 55 ms, two runs on Linux used 0.69 and 0.95 of the link.

## Against machines

Seconds until the last newcomer and the last returning node are ready, for 43f87ef. The 42 machines have an eighth of the
holders and of history. "As wired" is a trial build with what a scenario cannot say: a joiner has one queue to other joiners
and another to holders. In it, liars also share IP addresses as on the machines, and joiners are 80 ms from holders.

| Network | | With the window | Without |
| --- | --- | --- | --- |
| 42 machines | Measured, one run | 97, 86 | 65, 57 |
| | Simulated as wired, three seeds | 84 to 88, 70 to 79 | 66 to 67, 60 to 64 |
| 241 machines | Measured, two runs | 159 to 163, 122 to 123 | 90 to 91, 63 to 85 |
| | Simulated as wired, one seed | 147, 123 | **131**, 98 |
| | The same, with short drops and the timeout (below) | 147, 120 | 90, 87 |
| | The plain scenario, one seed | over 166 | **over 167** |
| | The same, with short drops and the timeout | stopped | 106, 104 |
| | The plain scenario, round-robin links | 108, 85 | 110 |

**Without the window, the model misses the 241 machines.** One newcomer is late: the other 15 joiners are ready after 105 s
as wired, and after 117 s in the plain scenario. Holders retransmit 0.63 of their bytes there. With short drops and the timeout
that falls to 0.38 and the times agree, but those two were dropped after the small network showed no effect, and because the
timeout lowers one slot's utilization to 0.56 (Linux: 0.66). Try them first. The large runs use `--tick-ms 5`.

## Each candidate's effect

The last newcomer on the 42 machines as wired, one seed each; seeds differ by about 3 s.

| Change | With the window | Without | Kept |
| --- | --- | --- | --- |
| The model | 87 | 67 | |
| No pacing | 108 | 67 | no |
| A buffer of 500 ms | 78 | 67 | as `queue_ms` |
| A socket takes exactly 64 KiB. Linux takes up to 128, since it checks only between its buffers. Run with short drops and the timeout, below. | 78 | 66 | no |
| BBR's detection of policers; retransmissions fall from 0.42 to 0.35, where the machines have 0.29 | 87 | 67 | no |
| Short packets are dropped too, as on the machines but not by `tbf` (on an earlier model: 75 and 63) | 77 | 64 | no |
| A timeout of 200 ms after a tail loss (on an earlier model: 75 and 63), with or without backoff | 77 | 67, 68 | no |
| `--tick-ms 5` | 86 | 66 | |

## Mistakes

- Without packet conservation in recovery, one slot used 0.54 of a short-buffered link (Linux: 0.66), and 16 retransmitted 0.48.
- A large segment empties the socket in one step, which marked a blocked writer as application-limited. BBR then never left
  startup, and a lone connection retransmitted 0.37 of its bytes, where Linux retransmits none.
- Departure times were first fixed on arrival, so bytes that queued under a throttle kept its rate afterwards.
- The 42 machines first seemed twice as slow as the model. Their joiners had 1.25 Mbit/s to each other, not 10.

## Cost

A virtual second takes 18% more CPU time than with round-robin links for 316 nodes, and 31% more for 53. The transport is
7 to 8% of a large run, and the protocol 85%; its largest item was the scan of all peers for missing bodies, at 28%.
Running windows of 4 due nodes in parallel, in place of 64, and one node to a task saved 8 to 23% of the wall time on six cores, but doubled
the CPU time of a small network, and was dropped.
