# At the thread limit, one read ended the last worker thread

- **Found by:** a model tester, as a gap in the fix of [thread_limit_stops_node](thread_limit_stops_node.md).
- **How it showed:** once no thread could start, one `GET /v1/blocks/1` succeeded. Every later read and POST hung, with `ready` true.
- **Cause:** the stream's worker took the idle thread of another, which then ended with the stream.
- **Fix:** a thread that has moved waits as a spare when its queue closes, unless a spare exists.
- **Cost:** one parked thread, in a process that has reached its limit.
- **Left:** a thread ends if its queue is joined. Workers that have no thread of their own are joined only when the node or its output is closed.
- **Test:** `moved_thread_outlasts_each_worker_that_it_has_served`, and the script of this name.
