# Readiness

## Problem

A node may report ready only within 20 blocks of the true tip. Liars cannot forge a tip, but all of a node's peers can show a stale
one, and so can honest peers behind a partition. No count of agreeing peers proves that a tip is recent; only time does. These
choices rest on the arguments below and on the tests in `crates/protocol/src/readiness.rs`, not on measurements.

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

## Limits

A node's first samples may all come from lying seeds. They can delay readiness until honest peers outnumber them. They can cause a
false ready only if the local clock is slow too, which is outside the guarantee.
