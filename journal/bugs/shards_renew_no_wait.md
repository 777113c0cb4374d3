# A stream omitted certificates while their shards were arriving

- **Found by:** a model that tested the newest code on real processes.
- **How it showed:** 77 of 227 peers had shards. A node on 1 Mbit/s ended a stream cleanly without 1,275 coded certificates.
- **Cause:** the 10 s for a minority ran out during the first survey, since no shard is verified before there are 64.
- **Fix:** while the responses of a slow survey keep arriving, the wait is charged to a separate budget of 25 s, which does not
  count toward the 35 s of a read. A decoded bundle [restores all budgets](verified_before_shards.md).
- **Rejected:** waiting for as long as shards arrive, which liars can forge without end.
- **Second fix:** at 250 kbit/s, the stream still ended after 41 s without all 1,275. Each counted subnet that sends a shard of heights which the
  node lacks now earns 5 s for that budget, up to 64 of them, and 10 s may pass between two. The same stream then took 141 s and had all
  certificates. An unsealed interval has no honest shards, and keeps the 25 s.
- **Cost:** a shard cannot be verified before 64 of its root have arrived, so forged ones earn that time too. Liars can delay a sealed block
  without a certificate by 5 s for each of their subnets, and 320 s at most, which exceeds the default timeout of `get`. That time does not
  count toward the ten minutes after which the budgets are renewed.
- **Third fix:** `slow_shards_omitted.py` failed again. A trace showed that no shard arrived in 43 s, so none earned any time. A response of 27 KB was
  estimated at 6 KB, and an overdue request no longer counted against the link although its response was under way. Up to 70 responses thus
  shared 31 KB/s, none completed its first TLS record, and their senders were disconnected as silent. Requests for shards now obey the link's cap on
  concurrent responses, cancelled ones included, for 20 s each. While that cap delays a request, the wait is charged to the 320 s.
  The stream then took 95 s. Its last 15 shards depend on the second fix, which therefore stays.
- **Its cost:** under `--download-limit`, as many silent subnets as the cap has responses, 15 at 250 kbit/s, delay each further request by up to 20 s.
- **Left:** holders whose shards take over 5 s each, as 40 KB do below 64 kbit/s, count as [silent](omission_lasting_pause.md). So do all
  of a minority once false claims have spent its 10 s. A slow link without `--download-limit` has no cap until
  droplets have measured it, and was not tested.
- **Also rejected:** verifying the certificates inside a single shard. Only 64 of the 1,024 shards are
  plain parts of the bundle, so none of the first 16 to arrive is one in a third of the cases. A shard also has no marker at which a
  certificate starts, so one forged shard would cost many signature checks.
- **Tests:** `slowly_arriving_shards_of_a_minority_are_awaited`, `undecodable_shards_delay_a_block_by_a_bounded_time_for_each_subnet`,
  `shards_of_an_unsealed_interval_add_no_waiting_time`, `shards_of_a_minority_are_requested_within_the_cap_of_a_download_limit`,
  `dripping_shards_hold_the_cap_of_a_download_limit_for_a_bounded_time`, and `shards_renew_no_wait.py` and `slow_shards_omitted.py` in `checks/regressions/`.

Closed by the [certificate schedule](../certificate-schedule.md): a block waits for a scheduled certificate, and for no other.
