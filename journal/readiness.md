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

## As built: readiness

Timestamps are at least one interval apart, so a block's age bounds its distance from the tip. A node is ready while:

1. Its last delivered block is at most 15 intervals old: 20 blocks, less 5 for clock error.
2. It knows no certified header more than 20 blocks later.
3. After a start or an outage, it has the headers that its first peers announce, or has waited 3 s since the first.
4. Its clock is confirmed.

A ledger without a least interval, such as CometBFT, declares the expected one, and an *interval* here is half of that. `ready` then means
that the delivered block is at most 7.5 expected intervals old. It is within 20 blocks of the true tip if the clock is within 2.5 of
them, and the chain makes at most 20 blocks in 10 of them: twice its pace.

| Confirmed by | Condition |
| --- | --- |
| Half of the seeds | They report no later time, however the others fail. The addresses of a name share one vote. |
| A conclusive draw | 16 dialed subnets within an hour report no later time, or more if some dissent. |
| The kernel | `adjtimex` reports a synchronized clock, with a maximum error of at most 5 intervals. |
| `--trust-clock` | Always. |

A confirmation survives restarts until the host reboots. Except with `--trust-clock`, it lapses when the clock steps, or when over 40% of
the [drawn peers](drawn-peers.md) report a later time for 60 s. The node is not ready during such a dispute. A node without seeds, such as the first of a network, is its own reference; if it has stored
addresses, it waits for the clock of one peer.

The age uses the latest of the local clock, the peers' median within the [address caps](../docs/durability.md#address-caps), and
certified timestamps, so a stale tip looks recent only if the local clock and most peers' clocks are slow. The node dials
more peers while over 40% of its clocks are later, so that [inbound ones cannot outvote it for long](undialable-votes.md). A fast clock or a halted chain suspends readiness.

A needed block is *unavailable* after 60 s without progress, or 5 s if peers claim too little and every address was tried.
An offer is no progress. While the body is offered raw, the 60 s grow by the timeout of one request, or by the expected
duration of a transfer at 32 kbit/s or more. They grow to an hour while most outbound peers, and over a third of all, have a request older than 10 s, as on a
slow link. The 5 s become 15 after a timeout or a pause of the process. Local waits and pauses do not count, and the search continues.
