# A router's description exceeded the memory limit

**Found by.** A model that tested the failures of other systems' field reports.

**Symptom.** A description of 1 MB took 269 MiB under a limit of 64.

**Cause.** `igd-next` reads up to 1 MiB into a tree with about 1 KiB for each element. The bound is a constant.

**Fix.** [The node's client](../port-mapping.md#the-library) reads at most 64 KiB of any response, and parses it with `roxmltree`.
The script's peak is 27 MiB.

**Tests.** `oversized_description_is_not_parsed`, and `checks/regressions/upnp_description_memory.py`.
