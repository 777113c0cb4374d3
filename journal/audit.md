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
peers, so at least 10 liars counted; see below.

A steady trickle of requests was rejected too. It would keep hundreds of connections and about 100 MB of symbols for
hours. A burst every 6 hours has the same mean rate and leaves the node idle in between.

## Liars that pass

Two of the five stall modes, drip and delay, send the true droplet within the deadline, which would be 14 of those 34
stallers. They hold their slice, and a home link looks the same, so counting them is right: the guarantee is about
storing nodes, 40% of which may fail. What would overstate the margin is a holder that passes without its slice. A
review for that found four ways, none of which the testnet's liars used:

| Way | Fix |
| --- | --- |
| Refuse as busy until asked for a droplet that it has: 4 draws | One sample for each holder |
| Fail, and return under a new key: a subnet had 2 candidates | No more candidates than the subnet may count |
| Serve only the plain copy to a rebuild, which counted it toward `saved_height` | A rebuild counts slots 1 to 11 only |
| Pass and leave, while newcomers kept the audit open for up to 15 minutes | It ends once its candidates stop growing |

The last showed in `replace.toml`: 21 audits ended in 150 s among 405 honest nodes. With the fix 53 and 81 did, on
a saturated host each time.

## The first audit

With only periodic audits, `saved_height` stayed null for 18 minutes to 3 hours after an import or a slice join. An audit
at once would make 2,000 restarted nodes fetch 107 MB each in the same seconds. The early audit is spread over the time
in which an epoch passes at 2 MB/s, is skipped where too few slices are claimed for it to succeed, and backs off.

## From one epoch to all

A slice id holds for all epochs, so a holder that passes counts for every epoch that it announces. The alternative,
to report only sampled epochs, leaves `saved_height` unset for 38 years at 4 audits a day. The estimate is labelled as
one, and is never used to delete data.

## Busy holders

A crowd of newcomers makes honest holders refuse as busy. Counting them as missing would start repairs when the
network can least serve them. Counting them as live would let a liar pass by refusing. An audit therefore leaves them
out, and is discarded if they outnumber the holders that passed, which a third of the peers cannot cause.
