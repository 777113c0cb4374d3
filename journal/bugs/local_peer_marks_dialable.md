# A local connection made a closed router look open

**Found by.** A model that tested networks and read field reports.

**Symptom.** After a `rebuild` from the same network, a node behind a closed router reported `is_dialable: true` for 15
minutes, and advertised its public address.

**Cause.** Any inbound connection counted as proof.

**Fix.** That of `stale_advertise_is_dialable.md`: the peer must have dialed the IP address of the record.

**Tests.** `connection_to_the_local_address_does_not_make_the_public_one_dialable` in `peers/tests/reachability.rs`, and
`checks/regressions/local_peer_marks_dialable.py`.
