# A ready node answered "not ready" for the next block

- **Found by:** a model that checked the record of clients' requests.
- **How it showed:** a client that polled the next height got 503 on 15% of arrivals.
- **Cause:** a 404 needed a second look at the tip after the check of readiness. If the block had arrived in between, the answer was that of an unready node.
- **Fix:** a node that was ready before the read answers 404. One that turns out to be ready afterwards repeats the read. This covers blocks, proofs, ranges
  and headers, and costs nothing.
- **Tests:** `ready_node_never_refuses_a_read_of_the_next_block`, which fails without the fix only through that race, and
  `checks/regressions/ready_node_answers_not_ready.py`.
