# A rebuild omitted the certificates of a slow holder

**Found by.** Admitted in the journal of an earlier round; a model wrote the script.

**Symptom.** A connected holder on 32 kbit/s claimed the certificates, and `rebuild` exited 0 without them.

**Cause.** It was asked for whole intervals, which took longer than its 25 s. After a conclusive denial, nothing renewed the
10 s of the minority.

**Fix.** A peer of unknown speed is asked for 8 heights, and then for as many as it sends in 5 s (`requests.rs`). The heights
are a random sample, the awaited ones first, so that an empty response predicts a small next one. An awaited certificate
renews the wait in both cases, and reopens the denials of its interval and of later ones.

**Rejected.** Renewing the wait on received bytes, which a liar can send without end.

**Cost.** Two more round trips for the first interval. A host that alone holds valid certificates can slow an output to one
of them in 25 s, which cannot be told from a slow link.

**Tests.** `slow_minority_holder_is_awaited_while_it_supplies_certificates`, and
`checks/regressions/omission_slow_holder.py`.
