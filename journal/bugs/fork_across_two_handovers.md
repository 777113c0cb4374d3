# A fork that the current validators certified halted nothing if retired ones began it

- **Found by:** a model that tested the fix of [fork_after_one_handover](fork_after_one_handover.md). 0.1.0 has no search at all.
- **How it showed:** both branches handed over from V to W, and the other one then to X. The node, whose validators were W, banned the
  peer and answered a POST with 400, although W had certified 42 conflicting headers.
- **Cause:** it judged only the first and the last differing header of a batch, and its search ended at V's certificate.
- **Fix:** in a batch it judges the first handover after the fork, and the one that ends the term of its current validators. A search first
  requests the height at which their term began on the held chain, and the peer's evidence of V's fork does not end it.
- **Cost:** up to three more certificate checks and 24 reads of header segments for a false batch. A search can still miss them if the
  branches hand over to W at different heights; the node then [records V's fork](fork_after_handover.md).
- **Tests:** `current_validators_halt_a_node_although_retired_ones_began_their_branch`,
  `evidence_of_retired_validators_does_not_end_the_search`, `search_requests_the_height_that_the_verdict_names_first`, `checks/regressions/fork_across_two_handovers.py`.
