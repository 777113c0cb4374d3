# A slow sole holder of a slice prolonged a join

- **Found by:** a model that read the slice join.
- **How it showed:** one host was the only holder of the joiner's slice, and sent one true droplet every 5 s. After two minutes the
  joiner had no whole slice, and had started no rebuild. At that rate 14 TB take 38 days.
- **Cause:** each verified droplet renewed the copy's timeout of 10 s. A liar with the whole history can hold any id.
- **Fix:** once 12 droplets take over 10 s, a rebuild races the copy (`history/manifests/race.rs`). Every 30 s the faster continues. After
  a lost race, the next starts only when a slice takes longer than the rebuild would, so staying just above the limit gains a liar nothing.
  Droplets of a discarded copy count once. Only the rebuilds of the lost round are aborted, so a liar cannot discard a long download.
- **Rejected:** a minimum rate, which sends the joiners of an honest slow holder into a rebuild of 85 times the bytes.
- **Result:** with five epochs and a holder at 10 KB/s, the join took 28 s. Before, it had two slices after 90 s.
- **Cost:** on a slow link, 30 s of a rebuild and its connections, once or twice an hour. A joiner whose honest holders are slower than a
  rebuild downloads all history. A holder can still take 10 s for each epoch, and no race starts while over a third of the peers are loaded.
- **Tests:** `joiner_rebuilds_if_the_only_holder_of_its_slice_sends_a_droplet_every_5_s`, `rebuild_continues_while_it_is_faster_than_the_copy`,
  `rebuild_is_aborted_if_it_is_slower_than_a_slow_copy`; `checks/regressions/slow_sole_slice_holder.py`.
