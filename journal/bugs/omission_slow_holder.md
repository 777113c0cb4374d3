# A rebuild omitted the certificates of a slow holder

**Found by.** Admitted in the journal of an earlier round; a model wrote the script.

**Symptom.** A connected holder on 32 kbit/s claimed the certificates, and `rebuild` exited 0 without them.

**Cause.** It was asked for whole intervals, which took longer than its 25 s. After a conclusive denial, nothing renewed the
10 s of the minority.

**Fix.** A peer of unknown speed is asked for 8 heights, and then for as many as it sends in 5 s (`requests.rs`). The heights
are a random sample, the awaited ones first, so that an empty response predicts a small next one. An awaited certificate
renews the wait in both cases, and reopens the denials of its interval and of later ones.

The script still failed in about half of its runs after that. The holder's uplink was busy with the other nodes, which relayed
its certificates, and those renewed only their own time. A certificate from a witness that had denied it now renews the time
of every subnet.

**Rejected.** Renewing the wait on received bytes, which a liar can send without end.

**Cost.** Two more round trips for the first interval. A host that alone holds valid certificates can slow an output to one
of them in 25 s, which cannot be told from a slow link.

**Left.** That delay has no safe fix: the host sends the same bytes at the same times as an honest holder on a slow link, so
any bound on the total wait brings the omission back. `sole_holder_of_certificates_delays_a_stream_for_a_bounded_time` is an
expected failure.

**Tests.** `slow_minority_holder_is_awaited_while_it_supplies_certificates`,
`certificates_that_a_former_denier_relays_renew_the_wait_for_their_holder`, and
`checks/regressions/omission_slow_holder.py`.

Closed by the [certificate schedule](../certificate-schedule.md): a block waits for a scheduled certificate, and for no other.
