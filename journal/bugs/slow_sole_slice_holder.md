# A slow sole holder of a slice prolongs a join

- **Found by:** a model that read the slice join.
- **How it showed:** one host was the only holder of the joiner's slice, and sent one true droplet every 5 s. After two minutes the
  joiner had no whole slice, and had started no rebuild. At that rate 14 TB take 38 days.
- **Cause:** each verified droplet renews the copy's timeout of 10 s. The joiner keeps searching for other holders, so it takes an id
  that has no honest one. A liar with the whole history can hold any id.
- **Difficulty:** an honest holder on a slow uplink looks the same. A minimum rate would send its joiners into a rebuild of 85
  times the bytes, and a liar would stay just above it. A fix must rebuild some epochs beside the copy, and compare both rates.
- **Failed attempt,** undone: once 12 droplets took over 10 s, a rebuild raced the copy, and the faster of each 30 s continued. With five
  epochs and a holder at 10 KB/s, the join took 28 s; without it, two slices took 90 s. But a joiner whose own link was that slow raced too.
  A model tester saw 3 of 5 such joiners without any slice after 230 s, against 1 of 5 before, where the others took 82 to 140 s. From the
  code, the rebuild's many connections take the link from the one holder, so the rebuild wins every round.
- **Not built:** comparing the copy with the highest rate of the link so far. That needs a large download of headers or manifests, which
  a restarted joiner lacks.
- **Tests:** `joiner_rebuilds_if_the_only_holder_of_its_slice_sends_a_droplet_every_5_s` and `checks/regressions/slow_sole_slice_holder.py`,
  both expected failures.

**Closed:** a control droplet now tells a slow holder from a slow link; see [provisional-copy.md](../provisional-copy.md).
