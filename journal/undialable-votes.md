# The votes of undialable peers

## Problem

A node counted [the peers that it drew](drawn-peers.md), because inbound ones select themselves. But 75 to 87% of nodes cannot be dialed, so a
draw of any size can miss most of a node's peers. That caused [a loss](bugs/undialable_full_nodes_hide_unsaved_history.md),
[a false readiness](bugs/dialable_slow_clocks_overrule_most_peers.md), [a veto](bugs/dialable_fast_clocks_block_seeds.md) and
[a false address](bugs/dialed_liar_replaces_address.md).

## Clocks

| Option | Result |
| --- | --- |
| Draw each undialable peer with the probability of an address | Rejected by argument: made-up addresses lower that probability, so 16 slow subnets still confirm a slow clock first. |
| Weigh each drawn clock by the size of the address book | Rejected by argument: the same addresses raise the weight. |
| The median of all, within 256 votes | Rejected by argument: 129 drawn clocks evict and overrule any number of undialable ones. |
| Evict only the clocks that are not later | Rejected by argument: a third of later clocks accumulates to 44% of the retained ones. |
| A dispute needs 40% of the drawn clocks, and of all or of the connected and drawn ones | Failed: a seed was unready in 14 of 20 samples. 13 of its 39 undialable peers had moved to the fast nodes, which made those 43%. |
| The later of two medians: of all clocks, and of the connected and drawn ones | Failed: beside a third of fast clocks, 5 and 6 of 80 simulated nodes were briefly unready. Fast nodes search, so they are most of the inbound connections, and they were 60% of the first dials of a draw. |
| **The median of all always counts, and the node outvotes inbound liars by drawing more** | All scripts pass. |

A conclusive draw now only confirms a clock. It neither replaces the median nor disputes by itself. A majority of the connected and drawn
clocks disputes too, so that peers that have left hide nothing. Like any dispute, it leaves [the first 3 s](drawn-peers.md#a-fair-sample-is-noisy) to a draw.

While over 40% of all clocks or of those are later, or will be once the oldest votes expire, the node visits further addresses. Each later clock makes
room for two more votes, so that an eviction changes no majority. The limit is 2,048 votes. Connected peers are evicted there only beside over 1,700 drawn ones.
If 40% of those are later, they dispute the clock, and otherwise the 320 inbound connections cannot make the later ones a majority.

### What no rule can do

Take a node with `d` drawn peers that share its clock, `u > d` undialable peers that report a later time, and no further address. In one run the
`u` lie. In another they are right, the ledger is cut off, and the `d` replay old blocks in real time. The node gets the same packets, and must
not be ready in the second. So most of a node's subnets have a veto, dialable or not. A third of them has none, and in a network with more addresses the
veto lasts until the draw has grown.

The same holds with the roles exchanged: 20 drawn clocks are later, and 39 undialable ones agree. If the 20 lie, a third must not veto. If they are
right, the node's clock and most of its peers' clocks are wrong, which the guarantee excludes. The node is ready, and draws further peers.

### Peers that have left

The first version took every clock of the last hour for a peer's, and narrowed the guarantee to say so. A tester showed
[a false readiness](bugs/departed_clocks_dilute_dispute.md) and [a veto](bugs/departed_fast_clocks_block_ready.md), both of which the code before it withstood.

| Option | Result |
| --- | --- |
| Restore "over 40% of the drawn, and of the connected and drawn" | Failed earlier: the fifth row above. |
| Most connected clocks dispute by themselves | Rejected by argument: a third of liars is often most of ten connections. |
| Most seeds dispute | Rejected by argument: two seeds would have a veto, and a node may have none. |
| Delete a vote whose dial fails | Rejected by argument: a partition would delete the correct clocks, and make a slow node ready. |
| Count no undrawn peer that has left | Rejected by argument, for the same reason. It would also make 16 fast drawn clocks the majority at a seed whose other peers rotate. |
| **Over 40% of the drawn dispute together with most of the connected** | Chosen. It covers each case of the old rule in which most connected clocks are correct. |
| **A majority also disputes without the peers whose dial has failed** | Chosen. A failure can start a dispute, and ends none. |
| **A conclusive draw removes a later clock 30 s after its undrawn peer has left** | Chosen. |

A drawn peer that has left, and that the node does not dial again, looks like one whose visit has ended. So the node [draws again](bugs/departed_clocks_dilute_dispute.md) while most clocks of the last 5 minutes are later.

### Cost

Inbound liars in more subnets than a node has other peers now make it unready for the time of a draw, where 16 unanimous drawn clocks overruled them
before. The draw has about 1.5 visits an hour for each such subnet, and up to 2,000 if a third of the dialable peers lie too. A node with under a quarter of
later clocks dials as before. Beside a third of fast clocks, a simulated correct node made 84 dials in 180 s, against 81.

## The storage role

An offer proves nothing, but the node's own dials do. So any offer of the third newest epoch makes a `storage` node act as a full one if the holders that it has
reached are too few, and either all known addresses are too few as well, or an audit has found the epoch unsaved. A full node fetches without a budget on the same evidence.

Made-up addresses defeat the count of addresses, and the first audit of a `storage` node took up to 3 hours. An offer that neither count settles therefore starts
a census within 139 s, which dials holders and requests nothing. A false offer costs one census, and none within an audit interval of the last audit.

Only [peers that can be dialed](bugs/undialable_slices_hide_unsaved_history.md) count as holders here.

Taking any offer while the reached holders are too few was rejected by argument: a node of a large network keeps ten connections, so one inbound liar would make
it download the whole chain's traffic.

## The advertised address

Drawn peers still outrank the others, but fewer than six of them yield to an address that 60% of all subnets observe. A plain majority of all was rejected by
argument: inbound liars could then take any node out of the address books. So six dialable liars still set the address of a seed with no dialable honest peer.

## A peer that announces the clock 0

It counts as one that has not announced. That gains it nothing over a peer that stays silent, and each wait for such a peer has a timeout, so it is unchanged.
