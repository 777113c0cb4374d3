# A second wait in one interval was reported unavailable early

**Found by.** A model that checked a record of client requests.

**Symptom.** A read got 503 after 5 s instead of 35, and a following stream was aborted.

**Cause.** The start of a wait was kept by interval, for as long as any stream used that interval.

**Fix.** It is kept by the height that waits, and apart for reads and the output. It ends when no stream is at that height.

**Cost.** None.

**Tests.** `earlier_wait_in_the_same_interval_does_not_shorten_the_timeout`, and `checks/regressions/early_unavailable.py`.
