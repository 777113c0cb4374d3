# `command_pairs` verified an archive before the volunteers had its certificates

- **Found by:** a model that ran the script ten times on loaded cores. Its three cases `verify-archive/standard/full/*` failed together once, and the detail was lost.
- **Cause:** the script's set-up. It waited for `ready`, and most volunteers got their certificates 1 to 4 s later (5 of 6 runs). If the
  check's first round came earlier, the next one came over 8 s later, and by then the joiners of other cases were witnesses too.
- **How it was shown:** over 50 further runs passed, also with the check delayed into the joins. In a copy of the script, the nodes that already had
  the certificates were paused for 8 s. Two of the three cases then exited 3 with "too few nodes hold the certificates", and the other 36 passed, as in
  the lost run. The verdict errs on the safe side, so the product is unchanged.
- **Fix:** the set-up waits until each volunteer has as many certificates as the archive's node. The last line now has each error.
- **A wrong guess:** that the joiners with slice id 1 raised the required count. With 200 ids, duplicates have no surcharge.
