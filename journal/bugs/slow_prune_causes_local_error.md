# A slow prune caused a false `local_error`

- **Found by:** model testers, who saw "the raw body at height N is not stored" on healthy nodes. A protocol test then showed one cause.
- **Cause:** a prune that waited over 60 s for its worker outlasted its proof. The node began another challenge, whose samples it checked after the bodies were gone.
- **Fix:** a challenge ends, with no error, once neither the store, a decoder nor an archive has a body of its epoch. A decoder that opened during a prune reported the same error, by the code, and now fetches droplets instead.
  It is not shown that the testers' nodes had one of these two causes.
- **Cost:** none.
- **Test:** `challenge_that_a_slow_prune_overtakes_causes_no_local_error`.
