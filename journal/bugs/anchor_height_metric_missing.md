# `/metrics` lacked `cistern_anchor_height`

- **Found by:** a model tester.
- **How it showed:** a node behind its pin had no sample of a metric that the manual lists. The manual also omitted two others.
- **Cause:** the metric was added to the manual only, and no test compared the two lists.
- **Fix:** the node serves it, and the manual lists all.
- **Tests:** `documented_metrics_are_those_that_a_node_serves`, `checks/regressions/anchor_height_metric_missing.py`.
