# Two seeds behind one public proxy isolated public nodes

- **Found by:** a model that tested the first fix of [public_proxy_isolates_nodes](public_proxy_isolates_nodes.md).
- **How it showed:** two seeds in different subnets observed the proxy's address. Public nodes had no peer once both left.
- **Cause:** that fix doubted only an address that a single subnet observed.
- **Fix:** failed dial-backs decide, whatever the number of observers.
- **Second cause:** the script still failed 3 of 18 runs. A peer ignores a second request for a dial-back within 15 s, and the node drew
  the seed anew each time. Each ignored request doubled its interval, so the third failure could come after 37 s instead of 17. The
  nodes then waited up to 20 s for their next address query.
- **Second fix:** the node prefers a peer that will serve the request, and restarts its address queries when it replaces its address.
  18 of 18 runs passed. With one seed, the third failure still takes 37 s.
- **Cost:** about 20 more address queries after that replacement.
- **Tests:** `nodes_with_two_seeds_behind_one_proxy_connect_after_one_interval_of_dial_backs`, which fails without either part of the second
  fix, and `checks/regressions/two_seeds_behind_one_proxy.py`. CI does not run the script.
