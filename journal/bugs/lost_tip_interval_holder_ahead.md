# A damaged holder that was a few blocks ahead denied its lost certificate

- **Found by:** the model that fixed [lost_tip_interval_is_denied](lost_tip_interval_is_denied.md), by reading. Another one reproduced it.
- **How it showed:** the only seed reported one certificate of the tip's interval as lost. Over a round trip of six block intervals,
  `rebuild` exited 0 without it.
- **Cause:** a claim is a count of heights, and the requester guessed what its surplus was made of. The holder's newer blocks could explain
  it, and the requester's own other certificates could outweigh it.
- **Fix:** the holder adds `LOSS_WEIGHT`, more than any interval can weigh, to its claim of such an interval. The claim ends when the requester
  has exactly those heights, or with an index that lacks it. An index is void once its sender's weight falls. A holder may detect the damage
  only while it answers, so an empty response for new heights of the tip's interval is followed by one more index.
- **Rejected:** keeping every surplus. An honest peer that is always ahead would delay each block without a certificate.
- **Cost:** a denial in the tip's interval takes two more round trips, unless the node has had the peer's announced weight. A node that has
  more certificates of the interval than a damaged holder waits until that holder has fetched them. No message changed its format, and
  0.1.0 treats the higher weight like any other.
- **Second fix:** a requester with more *other* certificates of the interval still took a denial in two cases. Scripted peers showed both;
  two runs on processes missed the race of the first, and the second was not tried there.
  - The holder detected its loss during a request for an earlier interval. The further index now follows empty responses in every interval,
    which doubles the requests to a peer with fewer certificates.
  - The holder had pruned a part of the interval, and its response with shards listed only known heights. That now ends a claim only if the
    listed heights weigh as much. `LOSS_WEIGHT` was no option there, since every peer would search for further shards until the loss ends.
- **Tests:** `lead_of_a_damaged_holder_does_not_explain_its_claim`, `holder_that_detects_its_loss_during_a_request_denies_nothing`,
  `claim_of_a_damaged_holder_ends_once_the_node_has_its_heights_or_the_loss_ends`, `lost_certificates_stay_claimed_until_they_are_restored`,
  `holder_with_fewer_certificates_that_detects_its_loss_in_an_earlier_interval_denies_nothing`,
  `holder_that_has_pruned_a_part_of_an_interval_does_not_deny_its_lost_certificate`,
  `checks/regressions/lost_tip_interval_holder_ahead.py`.
