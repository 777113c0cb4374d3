# A node that can start no thread aborts after a pause

- **Found by:** a model that tested the fix of [`thread_limit_stops_node`](thread_limit_stops_node.md).
- **How it showed:** SIGABRT with `OS can't spawn worker thread`, after a SIGSTOP of 35 s on a host without free process ids.
- **Cause:** a task woke one of tokio's blocking threads every 20 s, and they timed out after 30 s. A pause let the last one exit.
- **Fix:** they never time out, and the task is gone. `Node::start` creates the first.
- **Test:** the script only, since it takes root and a limit on the process.
- **Cost:** the pool keeps as many idle threads as it has ever needed at once.
