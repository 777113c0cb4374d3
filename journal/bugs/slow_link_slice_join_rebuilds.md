# A slice join on a slow link sometimes copies nothing for minutes

- **Found by:** a model tester, as one of five joiners in [slow_sole_slice_holder](slow_sole_slice_holder.md). Another model reproduced it.
- **How it showed:** 12 joiners with `--download-limit 40KB/s` needed two slices that take 79 s at that rate. After 230 s, one had none.
  In an earlier run, one of five had none, after a download of 9.5 MB; the others had finished with 4.5 MB.
- **Where it did not show:** with epochs of 32 MiB instead of 128 MiB (10 joiners, half of them behind `tc`), and beside 130 distinct ids
  instead of 100 (25 KB/s, both slices after 191 s).
- **Likely cause,** from the code and the joiner's counters: handshakes and addresses of over 100 peers fill the link, so that no manifest or
  droplet arrives within the timeouts of `SliceJoin`. A rebuild starts, and a started one continues. Its requests to many peers then take
  the link from the copy, which so keeps looking stalled. The joiner had verified no byte after 10 s, and later dropped dozens of peers for timeouts.
- **A failed attempt,** undone: both timeouts grew with the time of one droplet at the download limit, to 27 s for a manifest. Six joiners with
  it and six without, all of a dev build at 25 or 40 KB/s, had no slice after 170 s, and verified the same amounts.
- **Not built:** ending the rebuild once a copied droplet arrives, since a liar could then discard it again and again. Giving the copy priority over
  the rebuild is left to try.
- **Test:** `checks/regressions/slow_link_slice_join_rebuilds.py`, an expected failure in some runs.

**Closed:** manifests that most peers claim are awaited for 60 s, and a copy has stalled only if a control droplet arrives much
faster; see [provisional-copy.md](../provisional-copy.md).
