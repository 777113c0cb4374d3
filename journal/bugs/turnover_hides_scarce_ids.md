# Records of departed nodes hid that ids are scarce

- **Found by:** a model that tested the fix of [slice_joins_stop_pruning](slice_joins_stop_pruning.md).
- **How it showed:** as nodes were replaced in waves of 40, 203 nodes fell to 196 and to 185 distinct ids, which is what random ids
  give. Their pruned history then had no loss bound.
- **Cause:** a joiner counted the ids of all records. Those of departed nodes made the network look large, so it kept its uniform id.
- **Fix:** the joiner scales that count by the share of its dials to reported addresses that succeeded, with 3 failures assumed. If at
  most 320 ids remain after discovery, it dials every untried address, 32 at a time, and avoids the ids whose dial did not fail. It stops as soon as
  the estimate, or the number of ids that it has reached, passes 320. Made-up records can therefore cause dials, but no other draw.
- **Failed attempts:** without the assumed failures, a joiner whose first 10 dials succeeded kept its id. With seeds and inbound peers
  among the successes, the joiners of a wave raised each other's estimate, and the script fell to 184 ids after its fifth wave.
- **Cost:** a slice join often needs one more query for addresses. With 320 to about 450 ids, or where most dials fail, it first waits
  for discovery, at most 10 s. A joiner of a small network dials its peers before the rebuild, not during it.
- **Limit:** concurrent joiners cannot see each other's draw. In a wave of 40, about one takes the id of another.
- **Tests:** `a_joiner_mints_an_unheld_id_in_a_small_network_with_fast_turnover`; `checks/regressions/turnover_hides_scarce_ids.py`,
  which keeps 201 to 203 ids through 400 replacements.
