# `cometbft feed` aborts if it cannot start a thread

- **Found by:** a model that tested the fix of [`thread_limit_stops_node`](thread_limit_stops_node.md).
- **How it showed:** SIGABRT under a limit of 5 threads.
- **Cause:** `scope.spawn`, once for each height of a batch, panics on `EAGAIN`. `ureq` also starts a thread for each lookup, even of an IP address, so
  the fetches that have a thread could leave none for their own requests.
- **Fix:** the calling thread does the fetch or the lookup. The CLI's client of the API has the same resolver.
- **Test:** `heights_without_a_thread_are_fetched_by_the_caller` in `crates/cometbft`, and the script. Only the script covers the resolver.
- **Cost:** at the limit, fewer requests are concurrent, and a lookup has only the system resolver's timeouts.
