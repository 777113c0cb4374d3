# A partition beside a raw holder makes a node store saved history raw

- **Found by:** a model tester, on real processes of d502648. It is a regression: 14a71fa fetched nothing in the same partition.
- **How it showed:** 130 nodes held the slices of 30 saved epochs. A partition left four nodes with one peer that kept every epoch raw.
  After about 45 s, the three with the fix of [restored_bodies_not_fetched](restored_bodies_not_fetched.md) downloaded all 30, with no alarm and an
  `unsaved_epoch_count` of 0. They had pruned them again 25 s after the partition. After a total outage of 80 s, one of the three fetched one epoch.
- **Cause:** `has_lost_holders` counts no holder whose dial has failed, so `Retention::find_restored_epochs` takes unreachable holders for departed
  ones. One raw offer, also a liar's, then selects all history, up to the disk reserve.
- **First fix:** only of the report: those epochs count toward `unsaved_epoch_count` and `tail_alarm`.
- **Fix:** a host that a dial has once reached counts as a possible holder until its dials have timed out for 10 minutes, as an [absent witness](../witnesses.md#witnesses-that-have-not-answered)
  does. That also holds for epochs without a saved mark, of which the node then keeps at most 8, whatever an audit has found. A host that refuses the dial has left at once.
- **Cost:** if the holders' hosts are switched off, restored history stays on the node that got it for up to 10 minutes longer.
- **Still open:** a longer partition, and one whose router answers with an ICMP error, look like a loss. A node cannot tell the two apart, and waiting without end would leave restored history on one node.
- **Tests:** `durability/partition.rs`; `checks/regressions/partition_fetches_saved_history.py`.
