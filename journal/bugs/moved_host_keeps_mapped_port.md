# A host that had moved kept the port of its former router

**Found by.** A model that tested the failures of other systems' field reports.

**Symptom.** After a move to a public address, the node advertised the port that its former router had mapped, for up to two
hours.

**Cause.** The last gateway stayed in use while no peer showed another. Its address also got further requests, over the new route.

**Fix.** The node checks every 10 s that the route to the peer that saw the translation still leads through that gateway, from the
same address. Otherwise it withdraws the mapping, and asks for its removal only if the gateway is still on the link.
[Dial-backs](mapping_hides_forwarded_port.md) also find the listening port.

**Tests.** `open_one_of_the_mapped_and_the_listening_port_is_advertised`, and
`checks/regressions/moved_host_keeps_mapped_port.py`, which alone covers the withdrawal.
