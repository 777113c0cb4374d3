# A fork halted no node once the other branch had handed over

- **Found by:** a model that tested the fork fixes on real processes.
- **How it showed:** validators V certified two branches, and only one handed over. The node whose current validators were still V
  banned its peer and stayed ready. A POST of that whole branch was refused as invalid, and halted nothing either.
- **Cause:** the node judged only the last header that both chains have, which unknown validators had signed.
- **Fix:** on a ledger whose validators can change, it also judges the first handover after the fork in a batch, which covers a POST and
  an `import`. If neither is certified, it bisects the peer's chain before the ban. A matching header moves the search up and a
  differing one down, so it reaches the first certificate after the fork, which V signed. The rule for a halt is unchanged: the
  validators of the held tip must have certified the header.
- **The other node** has handed over, so it [does not halt](fork_after_handover.md), and its ban could interrupt that search.
  It therefore sends its own headers at the fork as `ForkEvidence` before the ban.
- **Rejected:** only delaying that ban. The peer may not have started its search, or may be on a slow link.
- **Cost:** on such a ledger, a sender of false headers gets about 25 further requests for a chain of 16 million blocks, and can delay
  its ban by 10 s for each. It gets no other request meanwhile. A peer of 0.1.0 on the other branch may ban the node before its search ends: 1 of 8 did.
- **Tests:** `current_validators_halt_a_node_although_their_branch_then_hands_over`, `search_finds_each_fork_before_a_handover` and
  the tests after it, and `checks/regressions/fork_after_one_handover.py`. That script no longer requires a status from the node,
  which can now halt before the first request. `retired_validators_cannot_halt_a_node_that_lost_a_segment` expects the new verdict,
  which ends in a ban like the old one.
