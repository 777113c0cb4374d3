# Audit

## Problem

Coverage must count what was verified, by a node that holds 1.2% of each epoch, among 40,000 peers and 55,000 epochs.
Verifying one droplet of 260 holders costs at least 68 MB, so auditing every epoch would cost each node 3.7 TB.

## Options

| Sample | Why not, or result |
| --- | --- |
| A byte range, as before pruning | The node has no raw epoch to compare it with. Only audits would send it, so a liar could answer just those. |
| The plain copy, which verifies alone | A holder that keeps 1 droplet of 12 passes. The `audit_only` liar does exactly that. |
| A whole rebuild | It can verify any droplet, for 1,024 droplets and an epoch of memory. |
| A partial peel through one soliton droplet of each holder (chosen) | 400 droplets, below. |

The first three were rejected on paper. The last was measured on 299 processes with 32 MiB epochs: 200 honest, 30
corrupting, 35 `audit_only` and 34 stalling. Two audits by one node downloaded 13.2 and 13.7 MB, which is 0.4 epochs,
took 6.5 and 6.1 s, of which 5 s is the wait for further peers, and both counted 209 slices. There were 199 honest
peers, so at least 10 liars counted. The likely ones are stallers that drip or delay and then send the true droplet.

A steady trickle of requests was rejected too. It would keep hundreds of connections and about 100 MB of symbols for
hours. A burst every 6 hours has the same mean rate and leaves the node idle in between.

## From one epoch to all

A slice id holds for all epochs, so a holder that passes counts for every epoch that it announces. The alternative,
to report only sampled epochs, leaves `saved_height` unset for 38 years at 4 audits a day. The estimate is labelled as
one, and is never used to delete data.

## Busy holders

A crowd of newcomers makes honest holders refuse as busy. Counting them as missing would start repairs when the
network can least serve them. Counting them as live would let a liar pass by refusing. An audit therefore leaves them
out, and is discarded if they outnumber the holders that passed, which a third of the peers cannot cause.
