# Serve queue

## Problem

A server does not know its uplink, which ranges from 2 Mbit/s to many Gbit/s. It must keep the link full, keep queueing near half
a second so that clients can go elsewhere, and not let one client take another's share. Figures come from the virtual-time model in
`crates/protocol/src/serving/tests.rs`, with 256 KiB droplets.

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

Shares are per connection. The inbound limit per subnet is the only bound on a client that uses many keys.
