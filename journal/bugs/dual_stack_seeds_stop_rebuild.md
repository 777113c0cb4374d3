# The IPv6 addresses of connected seeds stopped a rebuild

**Found by.** A model that tested the fix of [omission_holders_down](omission_holders_down.md), which caused it.

**Symptom.** Three seed names had A and AAAA records, the host had no IPv6 route, and one seed was down. On a chain with
uncertified blocks, `rebuild` exited 3 after the first block.

**Cause.** Each unreached address was a silent witness, so four outvoted the two seeds that denied.

**Fix.** Of a name with both address families, only the family with more reached addresses counts. Several addresses of one
family remain several witnesses, since they may be different hosts.

**Cost.** A host that a name lists only in the other family is no silent witness.

**Tests.** `seed_with_both_address_families_is_one_witness`, and `checks/regressions/dual_stack_seeds_stop_rebuild.py`.
