# A slow sole holder of a slice prolongs a join (open)

- **Found by:** a model that read the slice join. It showed in the protocol's test harness, and was not run on processes.
- **How it showed:** one host was the only holder of the joiner's slice, and sent one true droplet every 5 s. After two minutes the
  joiner had no whole slice, and had started no rebuild. At that rate 14 TB take 38 days.
- **Cause:** each verified droplet renews the copy's timeout of 10 s. The joiner keeps searching for other holders, so it takes an id
  that has no honest one. A liar with the whole history can hold any id.
- **Fix:** none was tried. An honest holder on a slow uplink looks the same. A minimum rate would send its joiners into a rebuild of 85
  times the bytes, and a liar would stay just above it. A fix must rebuild some epochs beside the copy, and compare both rates.
- **Two designs were considered, and not built.** Comparing the copy with the highest rate of the link so far needs a large download of
  headers or manifests, which a restarted joiner lacks. A trial rebuild of one epoch opens hundreds of connections, and their later
  trimming may close the only honest holder's. On a slow link it also takes the time of 85 slices, unless it can be aborted.
- **Test:** `joiner_rebuilds_if_the_only_holder_of_its_slice_sends_a_droplet_every_5_s`, an expected failure.
