# Abandoned proofs blocked certificate work

- **Found by:** a model that tested the clients.
- **How it showed:** 100 clients gave up on proofs of 2.3 s each. A read that needed a late certificate then got 503.
- **Cause:** proofs shared the queue of the certificate threads, and ran although their clients had left.
- **Fix:** they have a thread of their own, and one whose client has left is skipped.
- **Cost:** proofs use one core, not four.
- **Tests:** `checks/regressions/abandoned_proofs_block_node.py`.
