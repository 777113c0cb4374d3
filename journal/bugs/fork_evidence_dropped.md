# Fork evidence was dropped with a rejected response

- **Found by:** the model that fixed [rebuild_beside_retired_fork](rebuild_beside_retired_fork.md), whose script failed in 4 of 200 runs.
  No release has it.
- **How it showed:** a peer sent its evidence and banned the node, which banned it too and recorded no fork.
- **Cause:** after a rejected response, header sync discards what else its sender has queued. That included the evidence.
  With that fixed, 3 of 212 runs still failed; the likely cause is that the sender's close discarded it.
- **Fix:** evidence stays queued, and its sender delays the ban until the peer has sent its own, or for 10 s.
- **Cost:** that delay. The peer gets no request meanwhile.
- **Tests:** `evidence_that_waits_behind_a_rejected_response_is_verified`, `peer_of_retired_validators_gets_the_held_headers_before_its_ban`.
