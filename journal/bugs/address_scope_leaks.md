# Two paths ignored the rules for addresses

**Found by.** A model that tested networks and read field reports.

**Symptom.** By reading, and then in the protocol harness: a public peer got the private record of a node, and the
search for holders took addresses from introduced peers.

**Cause.** `Hello` and `OwnRecord` lacked the scope filter of `Records`, and the search lacked the peer filter of the
periodic exchange.

**Fix.** Both have those filters.

**Tests.** `public_peer_gets_no_private_record` and `holder_search_asks_no_introduced_peer_for_addresses`.
