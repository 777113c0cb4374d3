# Page claims exceed the memory limit and occupy the protocol thread

- **Found by:** a model that tested the fix of [fragmented_roots_not_fetched](fragmented_roots_not_fetched.md), which caused it.
- **How it showed:** 260 peers without a key took a node to 69 MiB with a limit of 64, and made it unready in 10 of 13 samples.
- **Cause:** a node kept 8,192 pages for each key and topic of each peer, whatever the length of its chain, and each poll scanned them all.
- **Fix:** all claims of one peer share 4,096 pages beyond the local chain. No scan passes the chain's end, and a poll looks at 16 pages from the first
  missing one. The script then took 37 MiB, and the node stayed ready.
- **Test:** `claims_of_one_peer_share_a_limit_beyond_the_local_chain` in `crates/protocol/src/history/manifests/statements.rs`, and the script. Only
  the script covers the scan.
- **Cost:** a joiner without headers keeps 4,096 pages of a peer, which are the fragmented roots of three keys for 89 million blocks. It gets the
  others with the peer's next change, or from a later connection.
- **Rejected:** cutting at the local chain. A joiner gets the claims before the headers, and they are not sent again.
