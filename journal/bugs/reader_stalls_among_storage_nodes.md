# A reader stalled among storage nodes

- **Found by:** a model that checked the record of clients' requests.
- **How it showed:** after a restart of the only full node among 70 `storage` nodes, a reader's output stopped for good.
- **Cause:** only a block that the store lacks started a search for peers. A reader's store lacks none, and neither does a storage node's.
- **Fix:** a stream that waits for an unsealed body starts that search too. While most outbound peers are storage nodes, the search replaces a quarter of
  those each second, dials known storage nodes last, and counts as a potential source.
- **What failed:** the search alone is too slow. It replaced one peer a second, and ranked the restarted node last because dials to it had failed.
  Deferring the dials to storage nodes was rejected, since historic reads need those holders.
- **Cost:** among storage nodes, a body that nobody has is reported unavailable after 60 s instead of 5, and costs up to six dials a second.
- **Tests:** `stream_of_unsealed_blocks_finds_the_only_full_node_among_storage_nodes`, `checks/regressions/reader_stalls_among_storage_nodes.py`.
