# A router's restart closed the port for 10 minutes

**Found by.** A model that tested the failures of other systems' field reports.

**Symptom.** The mapping was gone until the next renewal, and `is_dialable` stayed true for up to 15 minutes.

**Cause.** Renewals were 10 minutes apart, and a failed one did not reach the peering.

**Fix.** The node checks its mapping every 30 s: by a renewal in PCP and NAT-PMP, and by a query in UPnP, which writes nothing in
the router. A gateway that has mapped a port is retried at that interval too. The first failure, and the first success after it,
restart the dial-backs.

**Cost.** One request to the gateway every 30 s. The multicast announcements of a restart would need none, but UPnP's differ
between routers, and host firewalls drop them.

**Tests.** `recheck_finds_that_the_gateway_has_closed_and_reopened_the_port`,
`gateway_that_has_mapped_a_port_is_retried_every_30_s`, and `checks/regressions/router_restart_loses_mapping.py`.
