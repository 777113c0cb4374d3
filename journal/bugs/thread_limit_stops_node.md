# A node exited or aborted if it could not start a thread

**Found by.** The model that checks the promises, on a host that had run out of process ids.

**Symptom.** `cannot start a worker thread`, and exit code 1, at any time after the start.

**Cause.** Threads start on demand, and each place took a failure for fatal.

| Place | Fix |
| --- | --- |
| A worker's first thread | The next idle thread of any worker moves to that queue, so the order of its tasks holds. The chain's thread starts with the node, so that one exists. |
| Receive threads, deferred writes of bodies, timed reads of an archive, the log | The caller does the work itself. |
| rayon's global pool panics. | `prepare_thread_pool` makes the calling thread a pool of one. |
| `spawn_blocking` panics if tokio's pool is empty. | In the CLI its threads [never time out](pause_aborts_node_at_thread_limit.md). An embedding program owns its runtime. |

**Rejected.** Waiting for a free slot never ends under a fixed limit, since idle threads hold the slots.

**Cost.** Once the global pool has failed, parallel checks stay on one thread until a restart.
While only one thread is shared, a blocked consumer of the output or a hung disk delays all work.

**Left.** A start still fails without its five threads, one for a signer and one for each of its encoders.

**Tests.** `workers_that_cannot_start_a_thread_share_an_idle_one_and_keep_their_order`, `join_runs_the_tasks_that_have_no_thread`, and
`checks/regressions/thread_limit_stops_node.py`.
