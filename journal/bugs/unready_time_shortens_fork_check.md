# `rebuild` counted unready time toward its wait for a fork

- **Found by:** a model that read the code.
- **Cause:** the waits for the tip and for another branch ran from the first readiness. A rebuild that lost it for 30 s then exited without them.
- **Fix:** they count only the time at the goal. A reset would let a liar keep a rebuild running while its readiness alternates.
- **Test:** `time_without_readiness_does_not_shorten_the_comparison_of_branches`.
