# The limit

## Problem

`limit_s` divided the joiners' lacked bytes by the uplinks of the honest stored nodes. Runs finished at 0.39 of it, since
liars send true bytes and joiners serve each other. It was also too low where relay, greedy peers or undialable nodes
took uplink away. A ratio to it said little.

## Design

Each condition is a cut of the flow from sources to joiners, so each is necessary and their maximum is a bound. The cuts
are nested loads (whole epochs, all droplets, raw blocks, relay), for all joiners, for each group, and for the first copy
of history. Demand grows with time, so the limit is a least fixed point.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Joiners' uplinks | Their plain sum: four joiners with fast uplinks then need no holder, and the limit is near 0. | A second cut without forwarding: 50 s in that test. |
| Undialable nodes | The true bytes that they did send: that depends on whether the design lets them dial joiners. | In full, wherever the scenario allows a connection to a joiner. They relay only to nodes that they can connect to. |
| Greedy peers | A share for every greedy peer at every server: 104 s for `greedy-third.toml`. But each has about 24 connections, so a fair server would beat that. | What each took from each server, capped at an equal share: 36.0 s, the downlink. |
| Greedy peers and relay | Both charged against the full uplink: sweep seed 12 had no limit. | Shares of what relay leaves, as a network-wide fraction. |
| Readiness | All blocks: a node may be ready 20 blocks behind, which is 16% of a 250 MB gap. | All but the newest 20, rounded up to an epoch of history. |
| Groups | One figure: a group that is served first beats it. | `limit_s` bounds the run's slowest joiner, `group_limit_s` each group's. |

Where the downlink or plain honest uplinks are the limit, the figure stays: `home-link.toml` 34.44 s (34.46 before),
`thin-peers.toml` 32.40 s, `returning-liars.toml` 37.62 s.

## The relay that liars take

A liar follows the chain, and until it is proven to lie no design can tell it from an honest follower. Each liar logs the
responses that its node receives, with sender and time. Over any interval, an honest uplink's supply falls by the logged
responses that it completed in that interval.

1. **It is necessary.** Those bytes did cross that uplink in that interval, so they carried nothing to a joiner. This holds for
   every interval and every set of joiners. The error is the responses under way at the interval's start, less those at its end.
2. **It holds only for the run that it is computed from,** so compare designs by their times. By time `t`, a liar counts for at most the ledger's growth up to `t`. What it takes again under
   new keys is the design's loss.
3. **Nothing counts twice.** Greedy requests have their own record, and relay to honest nodes has its own cut. Bytes from other
   liars, or from an IP address that several nodes share, are not charged.

Old and new limits, both computed from one simulated run. The last three runs were stopped soon after the limit had passed.

| Scenario | Old, s | New, s |
| --- | --- | --- |
| `crowd`, `false-raw-offer`, `greedy-third`, `many-slow-holders`, `slow-joiners` | 15.8, 0.9, 36.0, 13.0, 433.1 | the same |
| `stampede` | 29.9 | 30.0 |
| `rejoin` | 60.2 | 69.6 |
| `dunmere` | 87.7 | 95.2 |

Counting undialable holders in full changed none of them. A max-flow with a whole copy for each liar gave 108 s for `dunmere`;
the cut charges only what honest nodes did send.

## Two cuts that were rejected

Both would describe today's design, and not every design.

- **Joiners cannot pool undecoded droplets.** Sweep seed 770012 had a limit of 82 s, where one joiner's copy needs 134. The
  first-copy cut lets each droplet go to any one joiner, while a node may serve only verified bytes. But joiners can peel
  together: the holder of a droplet gets its other symbols from joiners, and then serves the verified result. With a manifest, it
  can verify and forward the droplet itself. The gap is also about what liars' true bytes account for: before they have sent any,
  the limit is 131 s. Counting those bytes only from the time at which they were sent would reward a design that asks late.
- **Peeling uses about 8 of a slice's 12 droplets.** Gaussian elimination can use all 12, and the solver already does.

## Known gaps

- It depends on the run, through outages, liars' bytes and greedy peers' bytes. A client that takes more true bytes from
  liars lowers its own limit, and one that relays more to them raises it, by at most one copy each.
- It is loose for partitions, which it ignores, and where nodes share an IP address.
- It does not count repair droplets minted during the run as holdings.
