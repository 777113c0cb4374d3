# A wrong `--advertise` was reported as dialable

**Found by.** A model that tested the operator's tools.

**Symptom.** A node that advertised an unused IP address reported `is_dialable: true`, and `verify --archive` could not
reach it.

**Cause.** Any inbound connection counted as proof, and a dial-back goes to the source address, not to the advertised
one.

**Fix.** An inbound connection is proof only if its hello names the IP address of the record. Dial-backs are requested
only from peers that observe that address. If peers of the record's family and scope all observe another, that counts as
a failed dial-back.

A hello names no port, so that first fix still accepted a wrong port while peers dialed the real one. Now inbound connections
neither postpone nor outweigh dial-backs until one has reached the advertised port. A node without a suitable outbound peer,
such as a seed, asks an inbound one.

**Rejected.** Dialing back a named address lets a peer aim dials at a third party.

**Cost.** A host whose outbound address differs from a correct `--advertise` reports false until some peer dials its
record. Nodes of 0.1.0 ignore the request of a node that they have dialed.
One peer's false claim of success hides a wrong port. Three false denials in a row after a start make `is_dialable` false
until an honest peer is asked; the record stays advertised.

A seed whose peers all run 0.1.0 gets no answer, and reported a wrong port as dialable. While a dial-back to an unconfirmed port has no
answer, the status is now null, also for a correct port.

**Tests.** `wrong_advertised_address_is_not_dialable`,
`wrong_advertised_port_of_a_seed_is_not_dialable_although_its_peers_ignore_dial_backs` and
`wrong_advertised_port_is_not_dialable_although_peers_dial_the_real_one` in `peers/tests/reachability.rs`, and
`checks/regressions/stale_advertise_is_dialable.py`.
