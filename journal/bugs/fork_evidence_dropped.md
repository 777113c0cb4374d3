# Fork evidence was dropped with a rejected response

- **Found by:** the model that fixed [rebuild_beside_retired_fork](rebuild_beside_retired_fork.md), whose script failed in 4 of 200 runs.
  No release has it.
- **How it showed:** a peer sent its evidence and banned the node, which banned it too and recorded no fork.
- **Cause:** after a rejected response, header sync discards what else its sender has queued. That included the evidence.
- **Fix:** evidence stays queued. A connection has at most one.
- **Cost:** none.
- **Test:** `evidence_that_waits_behind_a_rejected_response_is_verified`.
