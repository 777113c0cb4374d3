# Retired peers kept a default drain from ending

- **Found by:** a model that tested the operator's tools; it wrote none of the code. Release 0.3.0 has it too.
- **How it showed:** four nodes held every block, and three earlier ones had been drained and stopped. A default drain exited 3: "3 further peers have not answered".
- **Cause:** a small network needs a majority of all known peers, and a failed dial removes none, since the peers that remain in an outage may all lie. A leaving peer was omitted only while it was connected.
- **Fix:** a peer whose last connection has declared that it leaves stays omitted. Only that peer can say so. Its address is neither stored nor passed on, so that neither a restart nor a later node
  counts it again. A connection after `drain --cancel` restores it.
- **Not chosen:** letting failed dials expire, which would end a drain over liars after a partition.
- **Left:** a peer that stopped without a drain, or that this node never saw leaving, still counts. Name successors then.
- **Tests:** `absent_peers_prevent_a_default_drain_unless_they_have_declared_that_they_leave`; `checks/regressions/retired_peers_block_drain.py`.
