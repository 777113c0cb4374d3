# Two seeds behind one public proxy isolated public nodes

- **Found by:** a model that tested the first fix of [public_proxy_isolates_nodes](public_proxy_isolates_nodes.md).
- **How it showed:** two seeds in different subnets observed the proxy's address. Public nodes had no peer once both left.
- **Cause:** that fix doubted only an address that a single subnet observed.
- **Fix:** failed dial-backs decide, whatever the number of observers.
- **Cost:** none beyond that of the other fix.
- **Test:** `checks/regressions/two_seeds_behind_one_proxy.py`. It failed 2 of 3 runs without the fix, and 1 of 6 with it. Three failing
  dial-backs, of which a seed serves one in 15 s, and the next address query can exceed its 40 s. With 90 s, 8 of 8 runs passed. CI does not run it.
