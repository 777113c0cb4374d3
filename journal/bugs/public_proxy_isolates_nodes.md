# A seed's proxy with a public address isolated public nodes

- **Found by:** a model that checked the fix of [proxied_seed_isolates_nodes](proxied_seed_isolates_nodes.md).
- **How it showed:** the seed's router rewrote source addresses to its own public address, or to another one. Three nodes with public
  addresses and open ports had no peer once the seed left.
- **Cause:** a proxy was recognized only by a private address. Each node advertised the proxy's address, and its dial-backs failed.
- **Fix:** a public address that only one subnet observes does not overrule a public address of the node's route to its seeds. A
  peer that observes another address than that counts as no failed dial-back.
- **Cost:** a host behind NAT that uses public addresses internally advertises its internal one until two subnets observe the other.
- **Test:** `nodes_advertise_their_source_address_if_the_proxy_of_their_seed_has_a_public_one`. On processes, both kinds of proxy
  ran once before the fix and once after it.
