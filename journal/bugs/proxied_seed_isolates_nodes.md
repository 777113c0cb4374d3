# Nodes behind a proxied seed never found each other

**Found by.** A model that tested networks and read field reports.

**Symptom.** Public nodes whose only seed saw rewritten source addresses had no record, and no peer once the seed left.

**Cause.** A node learned its address only from peers, and rightly ignored the private address that a public peer
observed.

**Fix.** If only such peers report, the node advertises the local address of its route to a seed, provided that it has
the peer's scope.

**Cost.** A node behind NAT has no such address. It reports `is_dialable: false`, and its log names `--advertise`.
That cannot be fixed: only its router and the proxy see its public address, and neither speaks the protocol. It breaks no
promise, since the node still gets addresses from the seed, and the first peer without a proxy tells it its own.

**Tests.** `nodes_of_a_proxied_seed_advertise_their_source_address` in `peers/tests/reachability.rs`, and
`checks/regressions/proxied_seed_isolates_nodes.py`.
