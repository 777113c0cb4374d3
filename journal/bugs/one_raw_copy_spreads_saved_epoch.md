# One raw copy in each subnet made 1,743 joiners store a saved epoch

- **Found by:** a run of 0a1b9987 on 500 machines, after the [first fix of the cap](stampede_stores_decoded_epoch.md). Models read its samples.
- **How it showed:** from 135 s on, single returning nodes wrote epoch 1 raw. Between 290 and 330 s over a thousand did, many at the instant of decoding, and 284 newcomers downloaded it.
- **Cause:** a subnet counted as keeping an epoch raw if *any* of its peers offered it, and the machines lie in two or three subnets. So a few offers were "most holders", and each node that
  followed them was a further offer. The bug is older, but the first fix made the step instant: such an epoch is now written from the decoder.
- **Fix:** the peers of a subnet share its votes, as [witnesses](../witnesses.md) do, in all three majorities of raw offers. Several subnets must still offer the epoch.
- **Three further paths** turned "could not ask" into a raw copy. They were read in the code; the samples do not show which of them started the spread.

| Path | Now |
| --- | --- |
| A stalled challenge wrote the decoder if the holders looked idle for one poll, or too few had been reached yet. | It waits while addresses remain whose dial has not failed, and all known peers may save the epoch. Gossip counts for 10 minutes of a stall, and reached peers for longer. |
| One offer sufficed once every address had been tried and the *connected* peers were too few. | The peers that had no free slot, or have disconnected, must be too few as well. |
| One offer sufficed after an inconclusive audit. | An audit in which most holders were busy or had no free slot concludes nothing. This has no test of its own. |

- **A wrong guess:** that all known peers looked too few. The book held 1,300 addresses. No simulated scenario shares subnets, so none showed the spread.
- **Cost:** liars in an honest holder's subnet now dilute its offer, as they do any other vote. The load of holders still counts by any peer of a subnet, which only defers proofs.
- **Tests:** `one_raw_copy_in_each_subnet_is_no_majority`, `one_raw_copy_in_each_subnet_does_not_lift_the_budget`, `decoded_epoch_is_not_stored_while_dials_to_further_holders_are_slow` and
  `one_raw_offer_does_not_suffice_while_the_other_holders_have_no_free_slot`.
