# An IPv4 listener advertised an IPv6 address

**Found by.** A model that tested networks and read field reports.

**Symptom.** With the default `--listen` on a dual-stack host, the record had an address that refused connections.

**Cause.** The election of the observed address ignored the family of the listener.

**Fix.** Only addresses that the listener accepts are elected. A node with peers and no such address reports
`is_dialable: false`, so it still seeks introductions.

**Tests.** `ipv4_listener_advertises_no_ipv6_address` in `peers/tests/reachability.rs`, and
`checks/regressions/ipv6_record_on_ipv4_listener.py`.
