# Serve queue

## Problem

A server does not know its uplink, which ranges from 2 Mbit/s to many Gbit/s. It must keep the link full, keep queueing near half
a second so that clients can go elsewhere, and not let one client take another's share. Figures come from the virtual-time model in
`crates/protocol/src/serve/tests.rs`, with 256 KiB droplets.

## Options

The rate is the bytes of recent responses divided by the time in which one was in progress. Both the active responses and the
queue are bounded in time at that rate.

| Active droplets | Fast client beside 6 clients that read at 250 KB/s |
| --- | --- |
| 100 ms at the measured rate, and at least 3 | 0.13 MB/s over 10 s |
| The same, and at least a probed number (chosen) | 7.2 MB/s over 30 s, of a 10 MB/s share |

The first version was stuck: slow readers held all three slots, the measured rate was theirs, and so no slot was added. A rate
cannot tell a slow uplink from slow clients. The probe changes the concurrency by half and checks whether the response time follows.

A second mistake was to derive the retry time from the initial guess of 1 MB/s. One client of a new 2 GB/s server was told to wait,
and got 611 MB in the first 0.5 s. With the minimum retry time until the first measurement, and a shorter floor on the measured
time, it gets 963 MB. The two were not measured separately.

## Results

| Load | Result |
| --- | --- |
| 100 clients with 4 requests each, 12.5 MB/s | 97% of the uplink; p90 latency of served requests 540 ms |
| One client of 8 keeps 100 requests open and ignores `Busy` | It gets 13% of the bytes |
| 6 clients never read, 70 MB/s | The seventh gets 60 MB/s |
| 40 clients that read at 500 KB/s, 10 MB/s | 80% of the uplink over 60 s |

A public subnet has one share, whatever its number of connections.

## The stampede: a queue that the server could not see

In the simulated `stampede.toml` returning nodes took up to 26.6 s against a target of 18 s. Its droplets have 33 KB, and
a socket takes 64 KiB, so `DataSent` came at once. The serve queue was nearly always empty, the meter saw a fast
uplink, and a second or more of droplets waited in a hundred sockets. No policy of the queue could matter.

So the server sends a probe after some droplets and bounds the bytes that no reply has confirmed. One reply confirms
the earlier responses to all clients, so a few probes suffice and a slow or silent client is overtaken. Rejected without
building: a receipt for each droplet, which adds half to the messages, and the kernel's count of unsent bytes, which
misses the queue in a modem.

The tables below are of the simulator with `--tick-ms 5`, one seed, on `stampede-quarter.toml` (limit 32.9 s) unless they
name another scenario. Rows compare only within a table, since the code changed between tables.

### Each change

| Version | Newcomers, p99 | Returning, slowest | `Busy` for a newcomer |
| --- | --- | --- | --- |
| Before: no probes; a rebuilding node serves 1 Mbit/s | 40.3 s | 26.6 s | 385 |
| First probes, no 1 Mbit/s cap, a queue of 2 s | 41.3 s | 38.9 s | 877 |
| And 4 shares for returning nodes | 41.0 s | 35.8 s | 931 |
| And a queue of 0.4 s | 39.0 s | 15.9 s | 7,161 |
| And retry times one response apart | 38.4 s | 16.1 s | 4,136 |
| And the window counts responses that are being read | 38.1 s | 12.1 s | 4,541 |
| And [symbol sharing](symbol-sharing.md) | 37.6 s | 11.1 s | 4,443 |
| And retry times 3 responses apart | 37.3 s | 10.7 s | 2,098 |
| The last row with 2 shares | 37.5 s | 14.7 s | 2,075 |
| The last row with 1 share | 37.2 s | 18.6 s | 1,997 |

A long queue, meant to save refusals, was a wrong guess: a returning node has two epochs to peel, so latency and not its
share limits it. With many refusals, the client's full scan of the ripple after each one became the largest item of the
profile. It now rescans only the refused symbol; that gain was not timed.

"Lacks little" is a claim in the announcement. Ranking clients by the epochs that they still lack was rejected by
reasoning: it would let the leading newcomers pass the last ones, whose time is the target.

### The size of the window

| Uplink time in the window | `stampede.toml`: newcomers' p99 (limit 32.7 s) | Returning, slowest | Honest uplinks used, by quartile of rate |
| --- | --- | --- | --- |
| 200 ms, with adaptive retry times | 40.8 s | 9.6 s | 87, 85, 84, 64% |
| 400 ms | 37.6 s | 10.6 s | 93, 93, 92, 67% |
| 640 ms (600 ms chosen) | 36.4 s | 11.6 s | 96, 95, 95, 68% |

The fastest quarter is never full. Probably its clients run out of usable droplets: each has 10 for an epoch, and a
joiner is connected to under half of the servers.

### What failed

- **Spread retry times for all droplet sizes.** With slow readers the measured rate is theirs, so turns were far apart,
  and the fast client of the first table of this file got 33 MB where the test requires 150. Adapting the spacing to an
  empty queue did not help (23 MB). Turns now apply only while the probes' window is full.
- **A window from delay alone.** On an overloaded host no newcomer of `stampede-quarter.toml` delivered a block in 120 s,
  on processes. Giving the joiners a round trip of 900 ms, which a listener cannot measure, had a similar effect in the
  simulator: every reply was late, so every window shrank to its minimum.

| Joiners 900 ms away | Newcomers, p99 | Returning, slowest |
| --- | --- | --- |
| Before probes | 69.7 s | 40.0 s |
| Target of a round trip plus 600 ms | over 120 s | 51.3 s |
| At least 1.5 times the delay behind a minimal backlog; a timeout grows the window | 113.9 s | 50.5 s |
| At least that delay plus 450 ms (chosen) | 77.1 s | 42.5 s |

That is still 11% slower than no probes for such clients. It also lengthens the queue of a very slow server, whose minimal
backlog is itself slow: `stampede-quarter.toml` went from 36.3 s and 15.1 s to 37.9 s and 16.0 s, with unrelated
commits between the two runs.

### A queue longer than the timeout

Growing the window at a timeout had a failure of its own. Twenty clients put 1.7 s into a 3 Mbit/s uplink before the first
probe, so every probe timed out after 1.5 s, the window grew, and the queue with it. A late reply now sets the timeout to
twice its delay. Each cell is the slowest newcomer and the slowest returning node, in seconds:

| Version | 24 servers of 3 Mbit/s | `stampede-quarter.toml` | Joiners 900 ms away | 2 s away |
| --- | --- | --- | --- | --- |
| Late replies ignored | 28.8, 21.8 | 37.9, 15.9 | 76.9, 42.5 | 111.0, 74.4 |
| They extend the timeout | 26.0, 12.9 | 36.3, 14.7 | 74.6, 44.2 | 184.4, 95.9 |
| And the target is at least twice the base delay (chosen) | 25.9, 13.3 | 36.0, 15.7 | 72.9, 41.5 | 130.9, 82.3 |
| Instead, only a backlog that starts at a reply measures the base delay | not recorded | 35.8, 14.7 | 91.5, 45.1 | 183.0, 93.6 |

The last row is more exact, but its window first shrinks to the minimum and then grows by little in each long round trip.
The second has that cost where every reply takes over 1.5 s, and doubling the base delay removes most of it.

### Larger shares starved a newcomer

Fuzz seed 177 took 240 s for 45 MB from 14 servers. Of 289 droplet requests in one minute, 262 were refused as busy. A queue of
three requests refuses the one that would finish last. Three greedy clients claimed 4 shares each, so that was always the
newcomer's, and each new request started again from the current virtual time. Cells are as above, with the newcomers' p99:

| Rule | `stampede.toml` | `stampede-quarter.toml` | `simulated/stampede-greedy.toml` | Tests |
| --- | --- | --- | --- | --- |
| Refuse the request that would finish last | 36.2, 9.9 | 36.0, 15.7 | not run | Seed 177 fails |
| The one that would start last | 35.7, 15.6 | 35.9, 18.3 | 43.1, 23.1 | Returning nodes gain too little from their shares |
| Finish last, and a refused flow keeps its position by up to one request | not run | not run | not run | Clients that never read displace a fast one |
| The same, only until it ties with the largest share (chosen) | 36.5, 10.2 | 36.0, 15.6 | 44.9, 19.0 | Pass |

In a model of the queue alone, a newcomer got at least 80% of its share with the second rule, and 69% with the third. A refused
flow first waits for the virtual time to advance, so the test of the chosen rule requires only half.

## Fair queueing against a few clients at a time

`cargo run --release -p cistern-serving-policies -- SCENARIO --tick-ms 5`, at commit 3072b13. The other design admits 3
clients, and more while no request waits. An admitted client stays while it keeps requesting, the others retry after 1 s,
and returning nodes are always admitted.

| Scenario | Policy | Newcomers, p99 | Returning, slowest | `Busy` for a newcomer |
| --- | --- | --- | --- | --- |
| `stampede-quarter.toml` | Fair queue (chosen) | 36.4 s | 12.7 s | 1,619 |
| | A few clients | 36.2 s | 12.2 s | 3,759 |
| | Fair queue with equal shares | 36.0 s | 18.7 s | 1,600 |
| `simulated/stampede-greedy.toml` | Fair queue (chosen) | 48.5 s | 15.7 s | 2,284 |
| | A few clients | 55.7 s | 15.3 s | 5,678 |

Admission led by 1.4 s in the first prototype, and spread retry times closed that gap. Among honest clients the two now
tie. Greedy clients never leave their admission, and they also claim the 4 shares, so the fair queue wins there.
