# The solver delayed a shutdown

- **Found by:** a model that ran `false_droplets_scratch_full` on loaded cores, where it failed 4 of 5 runs.
- **How it showed:** beside false droplets, `rebuild` had not exited 10 s after its `--timeout-s`. SIGTERM takes the same path.
- **Cause:** the shutdown joins the decode threads, which first ran every queued job. A run of the solver takes seconds of CPU time while
  liars feed it, each open epoch can have one, and nothing could cancel it.
- **Fix:** the shutdown sets a flag that the solver checks before a run and before each batch of combinations. Its results are only in memory.
- **Cost:** none. A plan of fetches that has started still runs to its end.
- **Tests:** `shutdown_cancels_the_queued_runs_of_the_solver`, `cancelled_search_starts_no_further_batch`.
