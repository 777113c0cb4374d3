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
