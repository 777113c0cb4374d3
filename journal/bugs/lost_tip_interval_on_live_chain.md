# Certificates of new blocks outweighed a damaged holder's claim

- **Found by:** a model that tested the fix of [lost_tip_interval_is_denied](lost_tip_interval_is_denied.md).
- **How it showed:** on a growing chain, `rebuild` exited 0 after 27 s without the 42 certificates that its only seed reported as lost.
- **Cause:** a claim is the weight of an interval at the time of an index. The requester then gained over 42 certificates of newer blocks,
  took the claim as met, and so had a denial.
- **Fix:** when an unsupplied claim is outweighed, the peer's index of that interval expires. Only a new index can deny it.
- **Cost:** one more index request each time that happens.
- **Tests:** `certificates_of_newer_blocks_do_not_meet_the_claim_of_a_damaged_holder`,
  `checks/regressions/lost_tip_interval_on_live_chain.py`.
