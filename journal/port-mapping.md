# Port mapping

Only dialable nodes count as holders, and 75 to 87% of home nodes cannot be dialed. Most home routers forward a port on request.

## The library

| Option | Result |
| --- | --- |
| `portmapper` 0.20, all three protocols in one crate | Rejected after reading its source. Its UPnP search is multicast, so any host of the link can pose as the gateway. It always uses the default route, starts with a random external port, and renews UPnP once an hour. |
| `crab_nat` (PCP, NAT-PMP) and `igd-next` (UPnP) | Chosen. Each takes the gateway's address, and the renewal loop is 30 lines. |
| `crab_nat`, and a UPnP client of 200 lines on `hyper` and `roxmltree` | Replaced it. `igd-next` 0.18 [takes any sender's response](bugs/ssdp_response_from_other_host.md), [has a fixed bound on XML](bugs/upnp_description_memory.md), and cannot [query one entry](bugs/exit_deletes_foreign_mapping.md). |

A unicast search reaches miniupnpd. Routers that answer only multicast get no UPnP mapping; their share was not measured.

## When a node maps

The first plan was to map at the start, unless the node listens on loopback or has only loopback seeds. A test with the default listen
address and an unreachable public seed would then have contacted the real gateway, and so would every server with a public address.
The node now waits for a peer that it has dialed and that observes another address than the local one, and asks the gateway of the
route to that peer. A liar can cause no more than a request to that gateway.

`NodeConfig::maps_port` is off in the library. A program that embedded 0.2.0 would otherwise start to change its router.

## Renewal

A renewal is the same request as the first, so a router that has restarted needs no special case. That takes a stable PCP nonce, which is
derived from the node's key: a gateway refuses another nonce for the same internal port until the old mapping expires.

Against miniupnpd 2.3.1, a node had its port 0.3 to 0.4 s after its start by PCP and by UPnP, and after 2.0 s by NAT-PMP behind a
firewall that drops PCP. A second node on the same internal port got another external one, and both were dialed.

## IPv6

A second record carries the address of the other family, and only peers of that family get it. It has no dial-back of its own, which would
double the state of reachability; the peers' dials sort it out. No IPv6 pinhole is requested.

`cistern node` listens on both families by default. The listener is one dual-stack socket, so a kernel without IPv6 gets the IPv4 wildcard.
