# A waiting drain exited 0 for the successors of another call

- **Found by:** a model that tested the operator's tools, durability, leads and field reports.
- **How it showed:** a command whose successor had never run exited 0 once a second command had drained the node.
- **Cause:** the status did not say whose drain it described.
- **Fix:** it lists the successors, and the command exits 1 if they change.
- **Cost:** one more field in the status.
- **Tests:** `status_lists_the_successors_of_the_running_drain` and `drain_fails_if_another_call_changes_its_successors`.
