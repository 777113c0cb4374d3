# A node without a peer blamed its trusted clock

- **Found by:** a model tester.
- **How it showed:** with `--trust-clock` and no peer, the reason was "no peer has confirmed the local clock".
- **Cause:** the wait for a first peer had the clock's message. That wait is needed with any clock; see [clock-quorum.md](../clock-quorum.md).
- **Fix:** the reason names the wait, and the manual states it. Readiness is unchanged.
- **Test:** `node_without_a_peer_does_not_blame_its_trusted_clock`.
