# Shards that a minority held were never adopted

**Found by** a model that tested durability.

**Symptom.** Where at most 40% of the nodes had a shard of a bundle, no other node took one. Turnover then destroyed the
bundle, and `rebuild` exited 0 without 42 of 42 certificates.

**Cause.** A survey takes hundreds of connections, so a node dropped every claim of coded certificates that at most 40% of
the witnesses made. A survey also ended on any bundle that decoded, even one that the node had already.

**Fix.** A minority's claims get attempts. The node keeps one offer for each subnet and draws one for each attempt, so keys
and false intervals do not crowd out an honest claim. The delay between attempts that adopt nothing doubles from 15 s to 30
minutes. Only a bundle with a new height ends a survey.

This also covers a suspected case that was not reproduced: announcements that are a few blocks old have a lower weight, and
could push the claimants of a small last bundle below 40%.

**Cost.** One lying peer can cause a survey of about 10 s every 30 minutes, and seven more in a node's first half hour.

**Tests.** `bundle_that_a_minority_holds_is_adopted`, `false_claims_of_a_minority_cause_ever_fewer_surveys` and
`checks/regressions/certificate_shards_not_adopted.py`.
