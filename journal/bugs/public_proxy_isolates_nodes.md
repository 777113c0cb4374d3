# A seed's proxy with a public address isolated public nodes

- **Found by:** a model that checked the fix of [proxied_seed_isolates_nodes](proxied_seed_isolates_nodes.md).
- **How it showed:** the seed's router rewrote source addresses to its own public address, or to another one. Three nodes with public
  addresses and open ports had no peer once the seed left.
- **Cause:** a proxy was recognized only by a private address. Each node advertised the proxy's address, and its dial-backs failed.
- **Fix:** once the dial-backs to a public observed address have failed, the node advertises the public address of its route to its
  seeds, if it has one. It counts as undialable until a peer connects to that. Meanwhile the dial-backs continue, and one that succeeds
  restores the observed address.
- **Failed attempt:** ea343a0 preferred the local address to one that a single subnet observed. That
  [isolated nodes behind NAT](nat_with_public_internal_address.md), and [missed two seeds](two_seeds_behind_one_proxy.md). Taking a
  second connection as that success restored the proxy's address, since seeds also dial the local one. Taking one as proof of the local
  address made a node behind NAT report its internal address as dialable, after its port was forwarded late.
- **Cost:** an undialable host behind NAT that uses public addresses internally advertises its internal one. Behind a proxy, `is_dialable` can stay
  false until the next inbound connection.
- **Test:** `nodes_advertise_their_source_address_if_the_proxy_of_their_seed_has_a_public_one`. On processes, both kinds of proxy
  ran once before the fix and once after it.
