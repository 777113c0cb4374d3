# Link shaping

## Problem

The headline figure divides time to ready by a limit computed from link rates. A shaper that loses 5% or lets
bursts through moves that figure as much as a scheduler change does. Up to 950 shaped processes share 32 cores,
the test suite runs without root, and node logic must not see the limits.

## Options

Only the chosen design was built. The others were rejected by reasoning.

| Option | Why not |
| --- | --- |
| `tc` with `netem`, one network namespace a node | Needs privileges. |
| A proxy process for all links | Doubles the sockets, changes source addresses, and is a shared bottleneck. |
| A token bucket (`governor`) | Its burst must cover scheduling delay, tens of milliseconds on a loaded host. That burst is also granted after idle time: 50 ms at 50 Mbit/s passes a whole droplet at once. It also gives waiters no order. |
| Half the RTT in each direction | A server's payloads would pass a second queue and a second timer, and count as sent while they wait there. |

## Choice

- One task for each direction of a connection moves chunks between the socket and the node. A node that stops polling a stream
  therefore never holds the link.
- Connections take turns through a FIFO mutex. A turn ends when its last byte would have crossed the link.
- A busy link catches up after a late wake-up, by at most 100 ms; an idle link gets no credit. A log of the last
  second's turns keeps the catch-up from exceeding the rate between two turns that end a second apart.
- A turn has at most 25 ms of link time. A message of one packet takes no turn, and the next turn pays for it.
- The whole RTT delays the receiving direction, behind a window of 256 KiB plus twice the bytes delivered in the
  last round trip.
- `SO_RCVBUF` is fixed. Linux otherwise grows it up to the last value of `tcp_rmem`, 32 MiB on this machine.
- Link faults are reread from a file when bytes move, at most every 50 ms. A polling timer would wake idle
  nodes, and the default limit of 128 inotify instances is below the node count.

## Accuracy

These figures are from rounds of 8 ms.

`cargo bench -p cistern-testnet --bench shaping`: both ends on one thread, 4 s a case, one run each, on a shared
32-core EPYC. The first version accepted writes of up to 256 KiB on a fast uplink, and the second up to 64 KiB.
The host's load average was 174 after the first run and 40 after the second, so the gains in rate and fairness
may be partly due to load. The gain in buffered bytes is not.

| Uplink / downlink Mbit/s, RTT, connections | Rate | Least / most share | KiB in transit a connection | Core, second version |
| --- | --- | --- | --- | --- |
| 2 / none, 0 ms, 1 | 99.3%, 99.3% | | 48, 48 | 2.6% |
| 12 / none, 100 ms, 3 | 99.8%, 99.8% | 1.00, 1.00 | 104, 104 | 2.0% |
| 300 / none, 0 ms, 3 | 99.8%, 99.8% | 0.75, 1.00 | 333, 128 | 5.0% |
| none / 250, 0 ms, 200 | 99.9%, 99.9% | 0.97, 0.97 | 500, 275 | 7.6% |
| 1,000 / 100, 20 ms, 1 | 99.2%, 99.4% | | 931, 576 | 3.7% |
| none / 1,000, 180 ms, 1 | 99.9%, 99.9% | | 22,784, 22,272 | 11.9% |
| none / 10,000, 0 ms, 16 | 93.4%, 99.9% | 0.87, 1.00 | 575, 192 | 76.4% |

Bytes in transit include the bandwidth-delay product, which is 21,973 KiB in the 180 ms case.

Sizing writes by the turn alone was a wrong guess: an unlimited uplink has the largest turns, so the sender that
most needs backpressure from a slow downlink hid two droplets a connection.

About 275 KiB a connection remains between a fast sender and a slow downlink, of which the kernel's share is hard
to lower with loopback's 64 KiB segments. A server thus sees a slow client from its second droplet on.

## CPU time in a stampede

`stampede.toml` kept 32 cores 94% busy. A profile of a smaller one (300 storing nodes, 32 joiners) was flat: no function
of the shaper had over 0.5%, the I/O threads had 81% together, and `finish_task_switch` led with 6.6%. The cost is the
number of wake-ups with cold caches. A sender woke every 8 ms whatever its rate, and a 40-byte request waited for a timer on
the client's uplink and for another on the server's downlink.

One run each of the first 45 s of that smaller scenario, at a load average near 200, for each GB that honest nodes sent:

| Change | Their CPU s | Context switches of all processes |
| --- | --- | --- |
| Before | 30.2 | 439,000 |
| Messages of one packet pass without a timer; reads share one buffer | 24.9 | 350,000 |
| Also rounds of 25 ms, and turns of at least 48 KiB | 19.9 | 310,000 |

With the limit on peer replacements of `scale-runs.md`, on an idle 32-core machine, three alternating runs of `stampede.toml`:

| | Newcomers, p99 | Returning, p99 | CPU s of the whole run |
| --- | --- | --- | --- |
| Before | 66.6, 49.2, 52.8 s | 39.4, 35.5, 34.8 s | 2,133, 1,739, 1,736 |
| After | 45.3, 44.3, 44.4 s | 29.5, 27.2, 28.0 s | 1,528, 1,493, 1,511 |

The cores stayed 94% busy, so CPU time still limited these runs.

Longer turns first failed the accuracy tests, at 98.3% of the rate. The log of turns allowed no more than a second's bytes to
*end* in any second, which loses up to one turn each second. It now compares link time with the time between two ends.
The tests measure between two reads for the same reason, with the same bounds of 99% and 100%.

A fluid model that releases each write at its exact departure time was not built. At the median uplink of 12 Mbit/s a
25 ms turn already holds a whole droplet of this scenario, and on slower links the receiver would see no progress within one.
