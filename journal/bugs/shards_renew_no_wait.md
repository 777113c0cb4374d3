# A stream omitted certificates while their shards were arriving

- **Found by:** a model that tested the newest code on real processes.
- **How it showed:** 77 of 227 peers had shards. A node on 1 Mbit/s ended a stream cleanly without 1,275 coded certificates.
- **Cause:** the 10 s for a minority ran out during the first survey, since no shard is verified before there are 64.
- **Fix:** while the responses of a slow survey keep arriving, the wait is charged to a separate budget of 25 s, which does not
  count toward the 35 s of a read. A decoded bundle [restores all budgets](verified_before_shards.md).
- **Rejected:** waiting for as long as shards arrive, which liars can forge without end.
- **Cost:** liars in many subnets can delay a block without a certificate by 25 s more in ten minutes. A link that needs over
  35 s for a minority's 64 shards still omits their certificates, like [a silent holder](omission_lasting_pause.md).
- **Why that stays:** a shard cannot be verified before 64 of its root have arrived. Up to 63 liars, a third of 189 subnets, can
  send forged ones at any pace and then stop, and the node sees the same as from honest holders over a slow link. It must deliver a block
  that has no certificate after some time beside those liars, so it omits the certificate on a link that needs longer. Answering 503
  instead would give the liars a veto over every such block. `slowly_arriving_shards_of_a_minority_are_awaited` is an expected failure.
- **Also rejected:** a bound on the number of shards instead of the time. At the present 2 s between responses, 63 liars would hold a block
  for over two minutes, and a slower link would still omit. Verifying the certificates inside a single shard: only 64 of the 1,024 shards are
  plain parts of the bundle, so none of the first 16 to arrive is one in a third of the cases. A shard also has no marker at which a
  certificate starts, so one forged shard would cost many signature checks.
- **Tests:** `minority_of_shard_holders_is_awaited_for_a_bounded_time_while_its_shards_arrive`,
  `checks/regressions/shards_renew_no_wait.py`.
