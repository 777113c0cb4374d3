# CI did not run five scenarios that the guarantees cite

- **Found by:** a model that compared the guarantees with `.ci/run`.
- **How it showed:** `chosen-loss`, `poison`, `stopping-set`, `stopping-set-hidden` and `low-memory` ran only on request.
- **Cause:** their timeouts are for a release build, and CI made none.
- **Fix:** CI builds `cistern-testnet` in the release profile, and runs them with no other step beside them.
- **Failed attempts:** with the development build on starved cores, `low-memory` timed out once. With the release build on 6 cores that
  other work shared, `poison` timed out; it was not compared with ddf3207 there.
- **Cost:** a release build, and about 70 s.
- **Test:** on 80e8cc4, each passed ten times in a row on 12 cores of a machine whose other 20 cores ran builds and networks.
