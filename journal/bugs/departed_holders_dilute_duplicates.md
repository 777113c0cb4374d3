# Holders that had left long ago outweighed duplicates

- **Found by:** a model that checked the suspicion that unverified claims dilute duplicates. It showed in the protocol's test harness,
  and was not run on processes.
- **How it showed:** with `min_saved_slices` 6, a node pruned beside 9 distinct ids and 8 holders of one id, because of 30 further
  holders that it had last seen an hour before.
- **Cause:** a disconnected peer that had followed the chain counted for all later epochs until a dial to it failed. A node with all
  its connections dials few others.
- **Fix:** after an hour such a peer is [unconfirmed](restart_forgets_duplicates.md), so it outweighs no duplicate, and is dialed
  again if the proof needs it. Audits delete nothing and keep counting it, or a third of liars would raise the alarm every hour.
- **Cost:** beside a third of liars on one id, a node dials about 2,000 peers every hour, not once.
- **Test:** `holders_that_were_last_seen_an_hour_ago_outweigh_no_duplicates`.

## The other unverified claims keep the bound

A claim counts in the distribution only if the node has dialed its sender, within the caps for each subnet.

- **A false claim** makes its sender one of the 40% that the bound gives to the adversary. The rest of those 40% then leave at least
  120 honest ids: `false_claims_that_outweigh_duplicates_leave_120_honest_slices`. A challenge would not exclude that sender either,
  since it can pass one and then delete its slice.
- **A true claim** is a holder. If it has left within the hour, it is one of the 40% too.
- **The claim of a `rebuild`** [does not count](previous_rebuilds_count_as_holders.md).
