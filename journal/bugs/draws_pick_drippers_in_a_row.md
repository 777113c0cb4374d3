# An expired need draws several drippers in a row

- **Found by:** seed 302 of `stalling_liars_stop_no_verified_progress`, after unrelated changes to the order of events; traced by a model.
- **How it showed:** a follower lacked one body for 36 s, while three peers supplied it the later ones.
- **Cause:** each draw of a further source was random among the address groups asked least, and one is made every 7 s. Four in a row did not deliver.
- **Fix:** every second draw takes the one of those groups that has supplied the most verified bytes. The others stay random among the outbound peers. They alone bound the wait against a liar that
  supplies everything else, as they already did against inbound groups.
- **Test:** that seed, unchanged.
- **Cost:** such a liar now gets every second draw while it has a group that was not asked, and not only its share of them.
