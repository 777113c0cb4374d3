# Tiers for the upload slots

## Problem

In `dunmere.toml` followers [lost readiness](bugs/dunmere_no_recovery.md), and the last joiner took 190 s against a limit of 108. Pieces
of new bodies went at the pace of TCP, and each server gave each address a first copy. A fair queue for each client bounds nothing there:
a liar is below its share at every server, so it goes first everywhere.

All figures are simulated with `--tick-ms 5 --max-address-count 512`, one run each. Lag is the worst of any follower, in blocks.

## Design

Pieces take upload slots like history, and one may exceed them. Tiers divide the slots, so that all clients of a kind together
have a bounded share ([the table](serving-tiers.md#as-built-serving)).

| Scenario | Before | With tiers, and probation for every connection under 10 s |
| --- | --- | --- |
| `dunmere`: newcomers, returning nodes, lag | 190 s, 178 s, 15 | 154 s, 116 s, 8 |
| `dunmere-quarter`, seed 8 | 155 s, 133 s, 8 | 144 s, 122 s, 5 |
| The same, seed 9 | 212 s, 194 s, 10 | 197 s, 163 s, 6 |
| That, with four times the shares for new pieces | | 200 s, 172 s, 9 |
| `thin-uplink` | 78 s, lag 8 | 70 s, lag 3 |
| `silent-relay`; `lagging-followers` | Lag 4; 5 | Lag 2; 3 |
| `greedy-third` | 47 s | **55 s** |

A lone newcomer has only new connections, so that probation put it behind greedy peers. Probation now needs a further key at an address.

## Later changes

`dunmere-quarter.toml`, seed 9, whose limit is about 135 s. Builds that differ only in noise vary by about 5 s and 2 blocks.

| Change, each on top of the last kept one | Newcomers, s | Returning, s | Lag p50, p99, max | Verdict |
| --- | --- | --- | --- | --- |
| Probation only for further keys, for 30 s | 191, 196 | 151, 157 | 3, 6, 11; 3, 6, 9 | `greedy-third` takes 49 s |
| Twice the share for clients that supply nothing, and a hedge for a late body's last four pieces | 195 | 166 | 2, 4, 6 | Kept; not measured apart |
| Deep queues for stored data go to the last tier, which no longer counts as load | 191 | 147 | 3, 6, 7 | Kept: joiners offer symbols again |
| **The last tier waits while the uplink is mostly busy** | **175** | **142** | 3, 6, 7 | Kept |
| Slots shrink 7 times as fast under a standing queue | 183 | 141 | 3, 5, 11 | |

- **Shares alone barely reduced what liars took:** poisoners got 7.9% of the uplinks instead of 8.9%, and greedy peers 3.7% as before. A
  joiner keeps few requests at each holder, so its queue is often empty for a moment. A work-conserving server gave those moments to
  liars, whose responses then delayed the joiner's next one. With the wait, they get 3.8% and 2.4%.
- **The follower that lags most has a thin uplink.** It supplies little, and so shares a tier with the stallers.
- **A weight of 1/16 for data that a client stores** did nothing against greedy peers, and made a reader's third droplet wait 10 to 20 s.

| Later change | Scenario | Before | After |
| --- | --- | --- | --- |
| Whole new bodies of 16 to 256 KiB take slots too | Sweep seed 11: 0.75 Mbit/s, 223 KB blocks, one epoch | 378 s; lag p50 19, max 41 | 139 s; 6, 17 |
| The square root of the weights | `dunmere`: newcomers, returning nodes, lag | 165 s, 116 s, 8 | 136 s, 114 s, 9 |

The second pair also differs by standing requests and other commits. Newcomers had got 11 MB/s until the returning nodes were ready, and were
then bound by their downlinks. On a long history, a returning node still has the greatest weight.

## A fed node beside a foreign upload

The tiers broke `checks/regressions/beside_upload.py`, which had not been run with them. Four TCP uploads keep a queue of a second on the source's
uplink. The slots shrink to their minimum, so one piece left in each round trip: 2 to 3 Mbit/s for a chain of 8, and 0 of 12 followers were ready.

Slots protect a follower's own requests. A node that the ledger feeds has none, and may be the only source. So the first copy of each
piece needs no slot once two consecutive bodies have come from no peer. That bounds the unpaced upload by the chain's rate. The script then passes
with a lag of 2 blocks and 10 Mbit/s, and `route_change.py` with 26. Two other rules were rejected by argument. "No peer announces the block" lets one
liar close the exemption. "Any posted body" would fill a thin follower's buffer for 16 s whenever a ledger happens to post to it.

## Open

- Greedy peers still get 3% of the uplinks, and poisoners 8%. One that claims `Syncing` and keeps its key has the share of a joiner.
- In a real network a poisoner meets each server only once, so that its share is bounded by the third tier, and not by probation.
- A follower with 0.6 Mbit/s reached a lag of 11 in one run of `dunmere-quarter`. Its own uplink delays its requests.

## As built: serving

TCP controls congestion. The node only decides which responses start, so that the other requests can be ordered and cancelled.

A client group's first copy of the newest 20 headers, and of their whole bodies under 16 KiB or over 256 KiB, starts whenever the sockets accept it. Clients whose last
response took over 1 s wait only for each other. Every other response needs an upload slot, and those up to 16 KiB have slots of
their own. While the slots are full, five tiers divide them, and each also gets what the others leave:

| Tier | Holds | Share |
| --- | --- | --- |
| Suppliers | First copies of other new bodies and of pieces, up to 32 times the verified bytes that the client has sent on its connection | 256 |
| Relay | The same for other clients that are not syncing | 32 |
| Reads | Droplets and old bodies that the client announces that it stores: four for each client group, and then one in 10 s | 16 |
| History | Other droplets and bodies, metadata and repeated requests | 32 |
| Spare | Bodies and droplets for a further key at an address, or an address that has lied or timed out, until it has supplied data or its connection is 30 s old. Also those beyond four queued requests, if the client is not syncing and announces that it stores that epoch or body; beyond twelve, [the first four too](thin-uplinks.md). | 1 |

One response of the first two tiers may exceed the slots, so new blocks always have one TCP connection's share. They wait while sockets refuse two others, except beside several clients for history if their client is not slow. Reads may, up to a third of the
responses. The last tier gets more than its share only while the uplink is mostly idle, or serves no other and has served no joiner for 2 s ([measurements](full-uplinks.md)).

- **Shares.** A client group is a public subnet, or one private address. In a tier, it has one share for droplets and bodies, and one for
  all other requests. Beside another subnet, the addresses of a private subnet divide one such pair of shares.
  A share that was idle has up to 1 MiB of credit, so reads and audits go first. No request starves.
- **Weights.** The weight of a droplet or a body is the square root of the length of history over its age, up to 8, once for each group. A body has at most that of the newest droplets. Returning
  nodes thus get a larger share, and nothing that a client claims or repeats raises it.
- **Slots** grow while the uplink is idle and a request waits, and shrink with the square of its queueing delay. A response
  holds its slot until its client echoes it, or until it has taken four times as long as the fastest recent ones. Beyond eight responses, slots hold about
  1 s of a full uplink.
- **While echoes show no queue,** and for 30 s after a response has taken 1 s, the load beyond eight responses and 1 s of the rate is
  [doubled or halved](bugs/unbounded_slots_starve_followers.md) in rounds of 4 to 20 s, by whether the rate follows it. That spares a client whose last response was fast.
- **While the node lags** by 4 to 8 blocks or more, each response has 128 to 256 KiB/s of the uplink's rate, and at least four run.
- **With many clients,** one echo also ends the earlier small responses, and reflectors get fewer ([stampede-cpu](stampede-cpu.md#fewer-echoes)).
- **The delay** is the second least one-way delay of echoes to five peers, outbound ones first. A delay that lasts 30 s,
  such as a longer route's, is ignored. Where echoes pass the queue, as with `--upload-limit`, longer responses shrink the slots.
  Two liars among the five can hide the queue, and four can reduce history and new pieces to one response each at a time.

A server queues 32 requests of a connection. It answers `Busy` past that, and to a background request, such as a periodic
audit's, while requests for droplets or old bodies wait. A request that is cancelled or refused keeps its priority.

**Whole bodies.** With a flat hash, a client can forward a body only when it has all of it. New bodies over 256 KiB therefore go
one at a time, and that number doubles each second while the total rate rises by 30%. After a doubling that gains less, the next
waits for two blocks. Bodies to clients that are four times slower than another do not count.
During a doubling, the server draws the clients at random among those that were not slow.

**Memory.** Responses that no socket has taken have 1/32 of the memory limit, up to 32 MiB. An eighth of that is reserved for new
blocks, and clients that take over 4 s for a response share half. While a request waits for this memory, the server disconnects
a client that:

- has taken no byte for 10 s, or
- needs four times as long as the waiting client did, and either has been outpaced fourfold by a later response, or has over 30 s
  left and is in the slower half.

A full uplink or `--upload-limit` delays all clients alike, so it disconnects none unless responses take over 40 s.
