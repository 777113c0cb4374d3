# Under a limit on connections, certificates were never pruned

- **Found by:** a model that tested the limits, with the manual's `--max-connections 200`.
- **Cause:** a node's first proof of shards, each one after a failure, and any backlog of over 64 intervals counted only [standing connections](../holder-visits.md#not-ported),
  of which the limit allows too few. `verify --archive` and the proof of a decoded epoch gave such connections 15 of every 16 sockets too. The guess that this stopped
  their tours was wrong: their two tests also passed before the fix.
- **Fix:** a node with fewer outbound sockets than twice `min_saved_slices` visits the holders in turn for all of these. The count is that of any toured proof, so it is no weaker.
- **Cost:** on such a node, a handshake with each holder for every 8 intervals. A failed proof of shards is repeated after 15 s, doubling to 30 minutes, so differing certificates converge slowly there.
- **Tests:** `durability/connection_limit.rs`; `checks/regressions/connection_limit_keeps_certificates_raw.py`.
