# Drawn peers

## Problem

Inbound peers select themselves, so several votes counted only outbound ones. But a node never dials a peer that has dialed it. Every
honest node dials the seeds, so a seed's outbound peers were the liars that did not: [two subnets kept it unready](bugs/dialed_liars_block_ready.md),
and [one replaced its address](bugs/dialed_liar_replaces_address.md).

## Options

| Option | Result |
| --- | --- |
| Count every dialable inbound peer | Rejected by argument: in a large network, liars can fill the inbound slots. |
| Count them once no other address is left (0.3.0) | Fails: liars keep one unconnected address in the book. |
| Let connected addresses compete in the dialer's own ranking | Rejected by argument: reached addresses get half of all dials, and a dial-back makes any inbound peer one. |
| Fill a short draw from inbound peers | Rejected by argument: ten lying subnets fill the draw of a seed with 60 honest peers. |
| Draw with the share of the book that has been dialed | Rejected by argument: made-up addresses keep that share low for good. |
| **With each draw of `n` from `N` addresses, draw each dialable inbound subnet with probability `n / N`** | Below |

This is a uniform draw from the whole book that needs no dial for a connected owner. With no address to dial, the probability is 1. The
draws add up, so made-up addresses only delay them. `N` includes the first dials of the last second, whose answers may name a large network.
A draw counts for an hour. The clocks keep the latest 256 draws, and not the latest reports, which peers that stay connected would fill.
In a network of 300 nodes, at most a tenth of the peers that dial one node are drawn within two minutes.

## A fair sample is noisy

With a third of later clocks, five or more of ten drawn ones are later with probability 21%. Simulated networks with a third of clocks one
hour fast, 180 s each; the figures are the correct nodes that were unready at some time after their first 30 s, for each seed:

| Version | 40 correct nodes | 80 correct nodes |
| --- | --- | --- |
| 0.3.0 | 0 on 8 seeds | 5 to 10 |
| The draw from the whole book, which a dispute enlarges | 0 or 1 | Not run |
| It starts at a quarter of later clocks | 0 to 2 | 3 to 10 |
| Its first 3 s dispute nothing | 0 to 2 | 2 to 8 |
| **The same if later inbound clocks start the draw** | 0 on 6 seeds | 0 on 6 seeds |

0.3.0 passed the smaller network by its bias: the fast nodes had dialed in, and so were missing from the draw. The wrong guess was that an
early start suffices. A growing sample passes 40% on its way, and a connected peer's clock counts a round trip before a dialed one's.

The 3 s apply only to a clock that was confirmed and undisputed when the node itself began the draw, at most once in 20 minutes. The median
of all clocks still bounds the age of the tip meanwhile, and the guarantee rests on that. A dispute that outlasts them suspends readiness.
The confirmation leaves the disk at once, and lapses only after 60 s, since a small network whose seeds have retired cannot renew it.

Peers that cannot be dialed are never drawn, so a seed's draw [may be two nodes for good](bugs/fast_clock_makes_seeds_unready.md). A draw
therefore disputes a clock only if over 40% of all clocks do too, and [overrules no majority](undialable-votes.md).

## Left

A node is unready if most of its seeds have fast clocks, its kernel's clock is unsynchronized, and its network is too small for a conclusive
draw. That is the [cost of the quorum](clock-quorum.md).
