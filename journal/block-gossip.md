# Block gossip

## Problem

A node that rebuilds or checks holders has hundreds of connections. Announcing each block on all of them costs messages
in proportion to blocks times connections.

## Options

1. **Announce to every peer that lacks something, 24 peers a round.** In a stampede with 2 s blocks, one joiner received
   7,853 announcements and 6,310 responses. Skipping peers that already have the block saved little, because what a node
   knows of its peers comes from the announcements that they skip too.
2. **Announce to a random 16.** Not built. A node that cannot be dialed has 10 connections, to peers that may have 300
   each, and would miss 58% of blocks.
3. **Subscriptions (chosen).** Each node asks 12 peers to announce at once, and the rest announce at most every 8 block
   intervals or 10 s. The peer that supplies the newest header replaces the subscription that did so longest ago, so 12
   withholding liars cost one slow interval. By construction a block then costs 12 prompt announcements for each node;
   the count was not measured again.

The price is that a peer's new slices are seen up to 10 s late, which delays pruning by as much.

Subscribers now also get offers of pieces, and one subscription for each header moves to a peer with a lower load; see
[body-relay.md](body-relay.md).
