# Nodes behind a proxied seed never found each other

**Found by.** A model that tested networks and read field reports.

**Symptom.** Public nodes whose only seed saw rewritten source addresses had no record, and no peer once the seed left.

**Cause.** A node learned its address only from peers, and rightly ignored the private address that a public peer
observed.

**Fix.** If only such peers report, the node advertises the local address of its route to a seed, provided that it has
the peer's scope.

A proxy with a public address needed [another fix](public_proxy_isolates_nodes.md).

A node behind NAT has no such address, so it takes the external address that its router reports with a port mapping. It keeps
that address until a peer observes another.

**Left.** Behind a router that maps no port, a node reports `is_dialable: false`, and its log names `--advertise`. One node with an
address is enough: three nodes with forwarded ports learned theirs from it, and found each other. If no node has one, each is
isolated once the seed leaves, although one seed should suffice.

**Why no change of the peer protocol helps.** Exchange the public addresses of two such nodes, or give one a new address. Every packet that
the seed or a node receives stays the same, so none of them can name the address to dial. That rules out these options too.

| Option | Why it fails |
| --- | --- |
| The PROXY protocol | Like port mapping, it needs the router's support. The routers of the script only translate addresses. |
| A public STUN server | The node would contact a host that its operator has not named. A second seed without a proxy already has that effect. |
| Introductions, or a relay through the seed | An introduction names the address that the seed sees. A relay ends with the seed. |
| Dialing the addresses next to the second hop of the route | It scans the hosts of third parties. |

**Tests.** `nodes_of_a_proxied_seed_advertise_their_source_address` in `peers/tests/reachability.rs`, and
`checks/regressions/proxied_seed_isolates_nodes.py`. For routers, `nodes_behind_nat_advertise_the_address_of_their_gateway…` and
`proxied_seed_mapped_nodes.py`. `proxied_seed_nat_nodes.py` is an expected failure.
