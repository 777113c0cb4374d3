# A header that a client had read was replaced after a kill

- **Found by:** a model tester (record check).
- **How it showed:** a follower answered `GET /v1/headers/54`, was killed, and restarted beside the other branch of a fork. It returned
  another header, and never halted.
- **Cause:** only deliveries [synced their header](stream_crosses_fork.md). Header reads, the RPC's `header` and `status`, and the headers
  above a block in its proof did not.
- **Fix:** each syncs its last header first. A read that needs a sync runs on the state worker, so that no peer waits for it.
- **Cost:** two `fsync` calls for each new tip that a client reads. On a full disk, those reads get 503.
- **Tests:** `header_that_a_client_has_read_survives_a_kill`, `checks/regressions/header_read_crosses_fork.py`.
