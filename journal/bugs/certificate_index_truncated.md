# Certificates did not spread on a chain of over 512 intervals

**Found by.** A model that tested the newest code on real processes.

**Symptom.** An importer had one more certificate in each of 520 intervals, and its seed had more in later ones. Neither got
anything from the other, and the 520 left with the importer.

**Cause.** A node took the first 512 differing claims of an index, which were the same subsets each time. And it asked only
peers with a higher sum, so a peer that could not raise its sum never spread anything.

**Fix.** Claims with a higher weight come first, and each index continues after the last one. Once a minute a node also asks
one peer at its own tip whose sum is lower and unknown.

**Cost.** At most one more index a minute, and a request for each interval in which that peer differs.

**Tests.** `every_claim_of_a_long_index_gets_a_request`, `idle_node_fetches_from_a_peer_with_fewer_but_other_certificates`,
and `checks/regressions/certificate_index_truncated.py`.
