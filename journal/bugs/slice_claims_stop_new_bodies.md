# One host's slice claims kept a joiner from new bodies

- **Found by:** a model that read the fix of [joiner_raw_growth](joiner_raw_growth.md). The last release does not have it. It showed
  in the protocol's test harness, and was not run on processes.
- **How it showed:** a node held parts of four epochs that no honest peer could complete. One host claimed enough slices of them
  under many keys, and the node fetched no unsealed body in 120 s.
- **Cause:** the bound on partial epochs counted each epoch for which peers claimed 1.5 times its symbols, with no cap on a subnet.
- **Fix:** an epoch counts only if its claims could also save it within the subnet caps. Any other epoch is unsaved history, which
  the storage cap exempts.
- **Not changed:** the same claims make a node try droplets before raw bodies. That attempt has a deadline.
- **Cost:** a joiner that reaches too few holders for a proof is bounded only by the [limit of 8 raw epochs](joiner_raw_growth.md).
- **Test:** `slice_claims_of_one_host_do_not_keep_a_joiner_from_new_bodies`.
