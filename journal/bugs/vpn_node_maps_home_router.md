# A node inside a VPN opened a port on its home router

**Found by.** A model that tested the failures of other systems' field reports.

**Symptom.** With the policy rules of wg-quick, the node's traffic left through the tunnel, but it asked the LAN's router for a
mapping.

**Cause.** `/proc/net/route` has only the main table.

**Fix.** The node asks the kernel for the route (`RTM_GETROUTE`), which gives the source address and the gateway after all rules.
A VPN that starts later [ends the mapping](moved_host_keeps_mapped_port.md). Rules that match TCP ports are not applied.

**Tests.** `route_outside_the_main_table_is_found`, and `checks/regressions/vpn_node_maps_home_router.py`.
