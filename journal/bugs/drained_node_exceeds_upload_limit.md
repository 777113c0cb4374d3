# A drained node served every peer without a limit

- **Found by:** a model that tested the monthly limit.
- **How it showed:** after `drain` had exited 0, the node uploaded 47 MB against a limit of 20.
- **Cause:** the limit did not apply to a leaving node, since only that node may have what it hands over.
- **Fix:** payloads are exempt only until the status of the drain is finished, which the node checks every 10 s. It keeps its connections, on which that status depends.
- **A first version** took only the statuses that a client had asked for, and none after a restart. A model tester showed that an unpolled drain then passed the limit, and
  that a restart stopped the handover.
- **Cost:** beyond the limit, a drained node leaves requests unanswered instead of refusing them.
- **Left:** an unfinished drain serves every peer, since any of them can be a default successor. Its requests and announcements stay exempt afterwards.
- **After a restart** the exemption returned, since only the mark of a leaving node was durable. `blobs/finished-drain` now records whether the last status was
  finished, before a client gets that status. A node that starts with it applies the whole limit until `drain` is repeated. No status reads the record, so
  a restarted drain still proves everything again.
- **Tests:** `upload_limit_yields_to_a_drain_only_until_that_has_ended`,
  `upload_limit_applies_after_the_restart_of_a_drained_node_until_the_drain_is_repeated`, and the scripts
  `drained_node_exceeds_upload_limit.py`, `restarted_drained_node_exceeds_upload_limit.py`,
  `unpolled_drain_exceeds_upload_limit.py` and `restart_ends_drain_upload_exemption.py` in `checks/regressions`.

## Still open

A model that tested that record found two cases in which a restarted node uploaded 39 MB against a limit of 20. A status that is read after the successor has left
is unfinished, and clears the record. A full disk refuses the record, and the node does not write it again once there is space. No fix was tried, since the code was
frozen. The expected failure `checks/regressions/unrecorded_drain_exceeds_upload_limit.py` shows both.
