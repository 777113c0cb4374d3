# A node obeyed a UPnP device that was not its gateway

**Found by.** A model that tested the failures of other systems' field reports.

**Symptom.** Another host of the LAN answered the search, and the node sent its requests there.

**Cause.** `igd-next` accepts a response from any sender, and has no option to restrict that.

**Fix.** The node has [its own UPnP client](../port-mapping.md#the-library). The response, the description and the control URL
must all have the gateway's IP address.

**Cost.** A router that answers from another of its addresses gets no UPnP request. The client has run only against miniupnpd and
mocks.

**Tests.** `other_host_than_the_gateway_is_neither_obeyed_nor_contacted`, and
`checks/regressions/ssdp_response_from_other_host.py`.
