# Readiness

## Problem

A node may report ready only within 20 blocks of the true tip. Liars cannot forge a tip, but all of a node's peers can show a stale
one, and so can honest peers behind a partition. No count of agreeing peers proves that a tip is recent; only time does. The
choice of clock rests on the arguments below and on the tests in `crates/protocol/src/sync/readiness/` and
`crates/protocol/tests/protocol/readiness.rs`.

## Options for the current time

| Option | Fails when |
| --- | --- |
| The local clock | It is slow: a stale tip looks recent. |
| The median of the connected peers | Liars are half of 10 peers. If a third of all nodes lie, the binomial probability of 5 or more is 21%. |
| The latest peer clock | One liar keeps the node not ready for good. |
| **The latest of the local clock, a median of up to 256 samples, and the newest certified timestamp** | The local clock is fast. That delays readiness, and the reason names the clock. |

An estimate that is too late is safe, so the maximum is correct if any one of its inputs is.

## Details

- A sample is stored as the peer's clock at monotonic time zero, so a jump of the local clock does not change it.
- Samples outlive their connections by up to an hour. A node that has just rebuilt keeps hundreds, and rotation adds more.
- A public subnet has one sample. A local network is often one subnet, so there each IP address has one. Nodes that share one IP
  address share a sample, and the latest report wins.
- A node that restarts with a slow clock has a stored tip that looks recent and no evidence against it. If it expects peers, it waits
  for one sample. The cost is that it is not ready until its first peer announces.

## The first peers

One sample was not enough: a liar can always answer first. In `scenarios/slow-clock.toml`, two of a newcomer's three seeds are
honest and 200 ms away, and its clock is ten minutes slow. It was ready 26 or 27 blocks behind on 3 of 3 seeds.

| Option | Result |
| --- | --- |
| Wait for 8 outbound peers | Rejected unmeasured: the 8 fastest can all lie. |
| Always wait 3 s | Rejected unmeasured: every start pays it. |
| **Wait until the first dials have ended, every peer has announced, and none claims over 15 more blocks; at most 3 s** | No violation on 3 of 3 seeds; ready after 1.06 to 1.11 s. |

One honest peer among the first is then enough, since its headers bring a recent certified timestamp. A liar that inflates its tip
or stays silent costs the full 3 s, once.

The first three versions of the scenario passed on the faulty code. Honest nodes with no delay, and liars whose trigger had not
passed, supplied the true tip too soon. The stale tip was also a block of the generated history, which is dated years ago and so
looked old even to the slow clock.

## Recovery from a clock fault

The certified estimate was the maximum over the life of the process. With 5 s blocks, a jump of the monotonic clock by 600 s
made every later block "600.0 s old", and 100 future timestamps made it "500.0 s old", until a restart. A monotonic clock that
is 100 ppm fast reaches the limit of 75 s in nine days. The samples of former peers had the same error for an hour.

| Option | Result |
| --- | --- |
| Only the latest reading of each clock | Rejected by argument: after a pause, buffered messages are all stale, and a node with a slow clock would be ready. |
| Advance samples by the wall clock | Rejected by argument: a backward step would move every peer's clock with it. |
| Not ready while the tip is in the future | Rejected by argument: timestamps never decrease, so one wrong one would stop the whole network. |
| **The maximum of the last 4 readings; a future timestamp counts until the next tip; an old peer sample is unusable if the two local clocks disagree about its age** | Ready within 5 blocks of the jump, at the first current block after the burst, and for 1,000 blocks with a monotonic clock 10% fast. Not ready on buffered messages. No violation on 200 fuzz seeds. |

Peers announced only when they had something to offer, so the node that a ledger feeds could get no new samples. Every peer now
gets an announcement about every 8 block intervals.

## Limits

A false ready needs a slow local clock, a false [confirmation](clock-quorum.md), and no honest peer heard within the first 3 s or
within a second of its dial. A delay of more than 5 intervals on most connections that outlasts the window is indistinguishable from
slow clocks at those peers. Lying peers in the majority can delay readiness until honest ones outnumber them.
