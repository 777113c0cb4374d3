# `cometbft genesis` failed beside a source that failed one request in 200

- **Found by:** a model tester (attacks on the late fixes).
- **How it showed:** it exited 1 at every attempt, once it [read each of 1,000 timestamps](genesis_pace_includes_halt.md).
- **Cause:** it repeated no request.
- **Fix:** the client itself repeats a request, for up to 10 s in `genesis` and 120 s in `feed` and `export`.
- **Cost:** a wrong `--rpc` ends `genesis` only after about 10 s of warnings.
- **Tests:** `genesis_repeats_the_requests_that_failed`, `checks/regressions/flaky_source_fails_genesis.py`.
