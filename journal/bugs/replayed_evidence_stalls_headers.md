# Replayed evidence stalled header sync

- **Found by:** a model tester of liars, in release 0.3.0.
- **How it showed:** one host sent a true header as `ForkEvidence` on 2,000 connections in 9 s. The node was 46 blocks behind 40 s later.
- **Cause:** evidence entered the queue of responses, which had a bound on bytes only. A verdict scheduled no poll, so each entry waited for
  a review. Evidence at the next height also counted as a request for it. The responses to fork checks, which a false tip on each new
  connection causes, filled the same queue.
- **Fix:** each verdict schedules a poll. Missing headers, held headers and evidence take turns. Evidence waits in its own queue of 32, which
  evicts from the subnet with the most entries. Beyond 256 responses, held headers from closed connections are dropped.
- **Rejected:** only bounding the queue of evidence, which dropped the highest first: replays of height 0 would have displaced a true fork's.
- **Cost:** under a flood, new headers wait for two other verifications. A flood from over 32 subnets can displace true evidence.
- **Tests:** `new_header_does_not_wait_for_replayed_ones`, `replayed_headers_leave_a_bounded_backlog_and_count_as_no_progress`,
  `replayed_evidence_does_not_displace_that_of_another_subnet`, `checks/regressions/replayed_evidence_stalls_headers.py`.
