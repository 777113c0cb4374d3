# Many holders of one id made an epoch count as saved

**Found by** a model that tested durability. 305 distinct ids and 250 copies of one were saved and pruned. A chosen 40% loss
left 83 ids.

**Cause.** The surcharge for duplicates ended at 100, and a node forgot the duplicates that it had disconnected.

**Fix.** Past 100 duplicates among all reached holders, `is_loss_tolerated` must hold too. For some cap it treats the holders
of an id beyond the cap as useless survivors, and requires the rest to be within the loss bound. `cistern-durability
duplicates` prints the bounds. Certificate shards use the same rule. Addresses that were never dialed do not count, since one
liar can make them up.

**Rejected.** With no exception, a third of liars on one id leave the bound at about 1e-9 in a network of any size, so
sampling error would let them stop all pruning. With 768 or more ids the rule therefore accepts 3/8 of the holders on few
ids. Accepting 40% gave a bound of 2e-2 if those holders are honest.

**Cost.** Liars in many subnets that take one id can stop the pruning of a network with under 768 ids, which costs disk
space. In a larger one a third of them delay it until a node has reached about 3,000 peers; one node among 6,000 mock
holders, 2,000 of them on one id, pruned after 398 s, against 40 s before. With 400 honest nodes, 42 holders of one id stop pruning.

**Open.** The exception for 3/8 accepts skewed counts. With 216 ids of three holders, 551 of one and an id of 723, a chosen 40% loss
leaves 145 ids. With 400 large groups instead, the bound exceeds 1. It takes honest holders in all those groups, and was
computed, not run.

**Tests.** `many_holders_of_one_id_require_enough_slices_for_the_worst_loss`,
`every_sample_of_a_large_network_with_random_ids_is_saved` (400 to 40,000 holders);
`checks/regressions/duplicate_holders_loss.py`.
