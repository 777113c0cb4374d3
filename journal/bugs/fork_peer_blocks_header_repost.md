# A peer's pending headers kept the ledger from repairing damage

- **Found by:** a model that tested the fix of [fork_replaces_damaged_segment](fork_replaces_damaged_segment.md), which exposed it.
- **How it showed:** beside a peer on another branch, `next_height` was 506 although the damage began at 257. Each POST from there got 503.
- **Cause:** peers and the ledger shared one list of unconfirmed replacements. The ledger's headers contradicted the peer's and discarded them,
  and the peer sent them again before the retry. Retired keys could do the same.
- **Fix:** the ledger has its own list, and only that advances `next_height`.
- **Cost:** during a repair, each list can hold up to an epoch of headers.
- **Tests:** `pending_headers_of_a_peer_do_not_affect_submissions`, `checks/regressions/fork_peer_blocks_header_repost.py`.
