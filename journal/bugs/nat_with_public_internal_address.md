# Nodes behind NAT advertised their internal address

- **Found by:** a model that tested the first fix of [public_proxy_isolates_nodes](public_proxy_isolates_nodes.md), which caused it.
- **How it showed:** three nodes with forwarded ports, a local network outside the private ranges and one ordinary seed advertised
  their internal address, and had no peer once the seed left.
- **Cause:** a public local address overruled the address that a single subnet observed.
- **Fix:** the observed address comes first, and the local one only after its dial-backs have failed.
- **Cost:** behind a public proxy, a node advertises a useful address about half a minute later.
- **Tests:** `node_behind_nat_with_a_public_internal_address_advertises_the_observed_one`,
  `checks/regressions/nat_with_public_internal_address.py`.
