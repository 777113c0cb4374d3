# With 64 connections, a drain among copied slices nearly stalls

- **Found by:** a model tester of the change that makes a drain [check copied slices](key_copies_release_slice.md).
- **How it showed:** among 96 holders of copied slices, a drain with `--max-connections 64` had checked 0 or 1 of 3 epochs after about 200 s, in two of two networks. With no limit it exits 0 in 32 to 35 s. Nothing
  is lost, and it is not shown that the drain never ends.
- **Likely cause:** the drain rebuilds each epoch. A stalled rebuild replaces no peer once every address has been dialed (`has_undialed_addresses` in `protocol/demand.rs`), so it does not return to holders that it dropped. A
  plain `rebuild` with that limit stalled in one of six such networks, also with fbac5cc6. The margin is thin: 96 slices, of which 86 are needed.
- **Open.** No fix was tried.
- **Test:** `checks/regressions/connection_limit_stalls_drain.py`, which is expected to fail. In its one run, the drain timed out after 180 s with no peer through the readback of its tail, which may be a second cause.
