# One host turned a slice join into a download of history

**Found by** a model that tested lying peers. A host with many keys claimed the joiner's slice, dripped each response, and
reconnected. The joiner downloaded up to all history.

**Cause.** The fetch engine kept giving the copy's requests to that host. After 10 s without a verified droplet, the join left
its epochs to the rebuild.

**Fix.** The engine draws another address group once a need misses its deadline, which is shorter than those 10 s
([dripping_body_stall](dripping_body_stall.md)). The join itself is unchanged.

**Tests.** `slice_is_copied_although_one_host_drips_its_responses_and_reconnects` is deterministic, and fails without the
deadline. `checks/regressions/dripping_slice_copy.py` passed 2 of 2 runs. Its network now saves the epochs, since a joiner must
fetch unsaved ones whole. With that set-up and without the engine's deadline it failed in one of two runs.
