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
| Undialable nodes | In full: no joiner can ask for their bytes. Not at all: they dial joiners and serve them, so a run could beat it. | The true bytes that they did send. Their other uplink carries relay, but only to dialable nodes. |
| Greedy peers | A share for every greedy peer at every server: 104 s for `greedy-third.toml`. But each has about 24 connections, so a fair server would beat that. | What each took from each server, capped at an equal share: 36.0 s, the downlink. |
| Greedy peers and relay | Both charged against the full uplink: sweep seed 12 had no limit. | Shares of what relay leaves, as a network-wide fraction. |
| Readiness | All blocks: a node may be ready 20 blocks behind, which is 16% of a 250 MB gap. | All but the newest 20, rounded up to an epoch of history. |
| Groups | One figure: a group that is served first beats it. | `limit_s` bounds the run's slowest joiner, `group_limit_s` each group's. |

Where the downlink or plain honest uplinks are the limit, the figure stays: `home-link.toml` 34.44 s (34.46 before),
`thin-peers.toml` 32.40 s, `returning-liars.toml` 37.62 s.

## Known gaps

- It depends on the run, through outages, liars' bytes and greedy peers' bytes. A client that takes more true bytes from
  liars lowers its own limit.
- It is loose for partitions, which it ignores, and where nodes share an IP address.
- It does not count repair droplets minted during the run as holdings.
