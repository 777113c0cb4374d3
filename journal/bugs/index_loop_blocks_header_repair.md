# Requests for a certificate index starved the repair of headers

- **Found by:** a model tester, on real processes.
- **How it showed:** a node whose output awaited a denial needed over 20 s instead of 1.3 s to restore damaged headers. With one peer, 7 of 168 runs
  did not recover within their limit.
- **Cause:** an index counts only for the held headers, and the query ended beyond them. So it was requested again at every round trip, and a new peer
  rarely had room for a request for headers.
- **Fix:** the index is requested only up to the last held header. The query needs another one once the headers are back.
- **Cost:** none.
- **Tests:** `query_beyond_damaged_headers_does_not_repeat_the_request_for_an_index`, `checks/regressions/index_loop_blocks_header_repair.py`.
