# The fuzzer's lying host was weakened (open)

- **Found by:** a model that reviewed the history of the tests.
- **How it showed:** commits a7b552c and 3cdc585 took most keys and the `greedy` behavior from that host, with no replacement.
- **Cause:** such cases took minutes to simulate, and one did not end in 17.
- **Fix:** none was tried yet.
- **Test:** none.
