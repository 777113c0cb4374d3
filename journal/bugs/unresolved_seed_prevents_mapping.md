# No port was mapped while no seed name resolved

**Found by.** A model that tested the failures of other systems' field reports.

**Symptom.** A node that restarted after its seed's name had gone found its peers in the address book, but mapped no port.

**Cause.** A mapping required a seed with an address other than loopback.

**Fix.** That condition is gone, and the mapping task no longer gets the seeds. A dialed peer that sees a translated address, over
a route through a gateway, already excludes local networks.

**Tests.** `checks/regressions/unresolved_seed_prevents_mapping.py`. It needs a router, so no Rust test covers it.
