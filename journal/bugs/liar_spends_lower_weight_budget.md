# One liar spent the wait for all peers with fewer certificates

- **Found by:** a model that read the code.
- **How it showed:** on the state machine, one of 40 peers announced a lower weight and stayed silent. For ten minutes, reads then ignored an
  honest peer that announced a lower weight too, and returned a block without the certificate that only it had.
- **Cause:** after a conclusive denial all such peers shared 10 s, and a query that waits for nobody asks nobody.
- **Fix:** they share 30 s, of which one subnet, and one query, spends at most 10 s.
- **Cost:** three lying subnets delay blocks without a certificate by 30 s in ten minutes, not 10 s.
- **Left:** three that take turns still spend it all. Without a common bound, each lying subnet would stop a stream for 10 s in ten minutes.
  Claimants keep their common 10 s, since a higher weight is fetched without any query.
- **Tests:** `silent_subnets_with_fewer_certificates_leave_an_honest_one_its_waiting_time`; for the bounds,
  `staggered_subnets_with_fewer_certificates_delay_one_block_and_all_blocks_for_a_bounded_time`; for what is left, the expected failure
  `three_silent_subnets_with_fewer_certificates_leave_an_honest_one_its_waiting_time`.

Closed by the [certificate schedule](../certificate-schedule.md): a block waits for a scheduled certificate, and for no other.
