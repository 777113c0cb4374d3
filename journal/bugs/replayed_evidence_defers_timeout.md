# Replayed evidence deferred the timeout of a rebuild

- **Found by:** a model tester of liars, in release 0.3.0.
- **How it showed:** a stalled `rebuild` never exited while one peer sent a held header as `ForkEvidence` every 30 s.
- **Cause:** every accepted header batch added to `verified_bytes`, which the command takes for progress. A fork check's response did too.
- **Fix:** a batch counts only if the tip rose or the anchor moved. Evidence that changes nothing also earns its sender no protection from eviction.
- **Cost:** `verified_bytes` omits duplicate header responses.
- **Tests:** `replayed_headers_leave_a_bounded_backlog_and_count_as_no_progress`, `checks/regressions/replayed_evidence_defers_timeout.py`.
