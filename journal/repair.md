# Repair

## Problem

The storage cap leaves room for 3 droplets beside a slice of 12. They should keep a shrinking network rebuildable for
as long as possible. The floor falls from 86 nodes to 69.

## Degree class

The first version minted plain copies, on the guess that they help peeling most. They do not.
`experiments/repair-classes` lets 200 nodes repair in turn and then leave at random, on 100 graphs. The figures are
the nodes needed, median/maximum.

| Repair droplets | To peel | To full rank |
| --- | --- | --- |
| none | 115/124 | 87/88 |
| plain copies, of symbols with the fewest plain copies and then the fewest sparse droplets | 97/104 | 72/74 |
| plain copies, of symbols with the fewest sparse droplets | 103/109 | 76/78 |
| plain copies, of random symbols | 104/114 | 75/77 |
| dense | 115/124 | 69/70 |
| soliton, random anchors | 88/94 | 69/71 |
| soliton, anchored at the fewest plain copies and then the fewest sparse droplets | 87/92 | 69/71 |
| **soliton, anchored at the fewest sparse droplets** | 88/93 | 69/70 |

Under random loss the anchor hardly matters. It is kept for a chosen loss, which aims at the least covered symbols;
that gain was not measured. The price of soliton droplets is that an audit can verify only some of them, so it
undercounts them and slightly more nodes repair.

## Who repairs

Only verified bytes are stored, so a node cannot take droplets that another has minted for it. Every repairing node
downloads the epoch. A node repairs with the probability that closes the deficit if all others decide alike, and at
most 8 epochs for each audit. That bounds what liars can cause, and it also means that repair cannot keep up with a
fast loss of nodes at 14 TB.

## Advertising

3 ids for each of 55,000 epochs do not fit in an announcement. It has the repaired epochs as at most 256 ranges, and
a peer asks for the ids of an epoch when it opens that epoch. A healthy network announces none and sends no such
request.

## Churn on a saturated host

The first `replace.toml` replaced all 300 processes in 80 s. At a load average of 700, 1 of about 120 honest new
nodes was ready after 49 s, so the run was stopped. The scenario now takes 200 s and has two epochs, not three. Minting
protects history only while a join takes much less time than the network takes to turn over.
