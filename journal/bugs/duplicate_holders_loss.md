# Many holders of one id made an epoch count as saved

**Found by** a model that tested durability. 305 distinct ids and 250 copies of one were saved and pruned. A chosen 40% loss
left 83 ids.

**Cause.** The surcharge for duplicates ended at 100, and a node forgot the duplicates that it had disconnected.

**Fix.** Past 100 duplicates among all reached holders, `is_loss_tolerated` must hold too. It computes the
[loss bound](skewed_ids_saved.md) for their counts. Certificate shards use the same rule. Addresses that were never dialed do not count, since one
liar can make them up.

**Bugs in the fix.** Its first version accepted [skewed counts](skewed_ids_saved.md), and missed
[up to 100 disconnected duplicates](disconnected_duplicates_saved.md).

**Cost.** Liars in many subnets that take one id can [stop the pruning](duplicate_ids_block_prune.md) of a small network, which costs
disk space. In a large one a third of them delay it until a node has reached about 2,000 peers.

**Tests.** `many_holders_of_one_id_require_enough_slices_for_the_worst_loss`,
`every_sample_of_a_large_network_with_random_ids_is_saved` (400 to 40,000 holders);
`checks/regressions/duplicate_holders_loss.py`.
