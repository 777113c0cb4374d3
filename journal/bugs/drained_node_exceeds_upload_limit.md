# A drained node served every peer without a limit

- **Found by:** a model that tested the monthly limit.
- **How it showed:** after `drain` had exited 0, the node uploaded 47 MB against a limit of 20.
- **Cause:** the limit did not apply to a leaving node, since only that node may have what it hands over.
- **Fix:** payloads are exempt only while the last status of a running drain was unfinished. The node keeps its connections, on which that status depends.
- **Cost:** beyond the limit, a drained node leaves requests unanswered instead of refusing them.
- **Left:** an unfinished drain serves every peer, since any of them can be a default successor. Its requests and announcements stay exempt afterwards.
- **Tests:** `upload_limit_yields_to_a_drain_only_until_that_has_ended`, `checks/regressions/drained_node_exceeds_upload_limit.py`.
