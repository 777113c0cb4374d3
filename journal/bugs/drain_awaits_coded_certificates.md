# A drain awaited raw certificates of which its successor had a shard

- **Found by:** a model that tested the operator's tools, durability, leads and field reports.
- **How it showed:** a drain to a new, complete replacement timed out.
- **Cause:** raw certificates within 256 KiB of the cap are not pruned, while a joiner keeps only their shard.
- **Fix:** a leaving node seeks a proof for every interval over the cap.
- **Cost:** one proof of shards.
- **Tests:** `leaving_node_seeks_a_proof_for_certificates_that_barely_exceed_the_cap`.
