# A wrong `--advertise` was reported as dialable

**Found by.** A model that tested the operator's tools.

**Symptom.** A node that advertised an unused IP address reported `is_dialable: true`, and `verify --archive` could not
reach it.

**Cause.** Any inbound connection counted as proof, and a dial-back goes to the source address, not to the advertised
one.

**Fix.** An inbound connection is proof only if its hello names the IP address of the record. Dial-backs are requested
only from peers that observe that address. If peers of the record's family and scope all observe another, that counts as
a failed dial-back.

**Rejected.** Dialing back a named address lets a peer aim dials at a third party.

**Cost.** A host whose outbound address differs from a correct `--advertise` reports false until some peer dials its
record. A wrong port with the right IP address is noticed only while no peer dials the real port.

**Tests.** `wrong_advertised_address_is_not_dialable` in `peers/tests/reachability.rs`, and
`checks/regressions/stale_advertise_is_dialable.py`.
