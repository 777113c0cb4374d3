# Introductions

Two undialable nodes had no way to connect, so dialable uplinks carried every new block to every undialable node. In
`scenarios/mostly-undialable.toml` those were 98% used while the others were 3% used, and most nodes lost readiness.

## Design

- **Both sides request.** An introducer holds one waiting request for each inbound connection, and pairs a seeking request with a
  random waiting one. A design in which the seeker names its partner would make the partner dial on a stranger's word.
- **Three facts.** `PeerInfo::is_outbound` means "this node drew the peer", `Peering::is_dialable` "this node reached it", and only
  the transport knows who dialed an introduced connection. That has its own event: undialable nodes advertise records until their
  dial-backs fail, so an ordinary dial and a simultaneous open to one address can overlap.
- **A failure has no event.** A request counts against its introducer until a peer joins, which covers silence, false addresses
  and false keys with one rule.
- **TLS roles** follow the order of the keys. Where no router drops the first SYN, as on loopback, a listener accepts it and both
  sides may be servers, so a server that gets no byte for 3 s becomes the client.
- **`SO_REUSEPORT` is set after `listen`.** Set before `bind`, it would let a second node start on the same port without an error.
- **The port is the listening port,** not one that the introducer observes. Routers that map it to another fixed port therefore
  fail. Dialing introducers from the listening port would cover them; that is not built.

## Results

Simulated with `--tick-ms 5`, seed 8, one run each. Lag is the p99 in blocks.

| Scenario | Build | Readiness violations | Lag: dialable, undialable |
| --- | --- | --- | --- |
| `mostly-undialable` | Before | 271 | 17, 34 |
| The same at a fraction of 0.3 | Introductions, and [more peers when behind](peer-discovery.md#followers-that-fall-behind) | 0 | 4, 6 |
| | Also the earlier start below | 0 | 3, 2 |
| The same at 0.5 | All changes | 0 | 2, 2 |
| `lagging-followers` | Before | 3 | 4, 11 |
| | More peers when behind | 0 | 3, 4 |
| | Also introductions | 0 | 3, 3 |
| The same at 0: reverse dials only | Also the earlier start | 0 | 3, 3 |

The first build lagged while the undialable uplinks took 40 s to come into use. A node waited for three failed dial-backs before its
first request, and then moved one subscription for each new header. It now requests once a second dial-back is due, and subscribes
to an introduced peer when that joins. These two were not measured apart.

`checks/run routers`, on Linux with nftables and with half of the public nodes at 43f87ef, first build: two homes connected after 22
and 25 s. Behind `masquerade fully-random`, two attempts cost 10 SYNs and logged no warning. The check first counted 58, since it
included ordinary dials to the record that a node advertises before its dial-backs fail.

## As built: introductions

A dialable peer of two nodes introduces them, so that undialable uplinks serve too. If one side is dialable, the other dials it.
Otherwise both connect at once from their listening ports, which needs routers that preserve that port and drop unsolicited SYNs
without a reset. No payload is relayed.

An undialable node seeks 12 introduced peers, and accepts up to 30. Any node seeks 24 while it is behind. A rebuild seeks three for each
one that is sending, from 64 to 280, and replaces those that fail. The least useful one is replaced each minute.

A rebuild also leaves a *standing request* at each introducer. An undialable node whose uplink is not full, and that is under 10 blocks
behind, leaves an offer at six. An introducer matches the two, and each side renews until it has enough. A joiner keeps its slot at such a holder
while it requests history every 15 s, or [every 3 s in a stampede](stampede-matching.md). A following node has at most 64 sockets that it has opened, dials included, so it serves up to
38 joiners.

An introduced peer only supplies bytes: it is never a witness, a clock,
a holder toward "saved" or a source of addresses. If the node later draws and dials that peer, the new connection replaces the old.

A [slice joiner](provisional-copy.md#as-built-finding-holders) names its slice id, and the introducer answers at once with a client that claims it, or
with none. Each ordinary request also accepts one such joiner. Up to 16 peers with a node's own id count toward no target and are
not replaced while either side lacks slices.

An introducer may name any address, so:

- A node acts only on an introduction that it requested from a peer that it drew. A dialable node dials only a dialable joiner that matches its own offer.
- The address must be in an allowed scope, and in none narrower than the introducer's. The key must be the introduced one.
- A node makes one attempt, with a 5 s connect timeout, for each public subnet, or local address and port, in 10 minutes. In all it makes
  128 that fail, and then one in 10 s and one for each introduced peer that has exchanged data; a joiner's standing requests have only the next bound. It may reconnect at once to a peer with which it was copying a slice.
- The delay of an introducer's next request doubles with every second one that gives no peer, up to 512 s. An introducer gets no
  ordinary request while four of its peers are connected. An offer is not delayed while history fills the uplinks of over a third of
  the dialed peers. A search for holders asks each peer once.

If all of 40,000 nodes are undialable and drew a liar, a third party's subnet thus gets at most 40,000 attempts in 10 minutes:
67 a second on average, though liars can time them together. An attempt is up to 7 SYNs, so at most about 0.3 Mbit/s on average.
An open port gets one TLS handshake instead.
