# A need's deadline duplicated pieces that were about to arrive

- **Found by:** `dripping_peers_do_not_delay_new_blocks`, whose download ratio was once 1.0506 against a limit of 1.05.
- **Cause:** the [deadline](header_hedge_stall.md) drew a second source after about 7 s, also for a piece that an overloaded
  peer completed after 8 to 12 s. A started response cannot be cancelled.
- **Fix:** the first draw waits for a started response that is expected to end within twice its timeout.
- **Cost:** a liar can double the first timeout of a need.
- **Figures:** the ratio over seeds 1 to 6 was 1.029 to 1.043 before the deadline, 1.039 to 1.055 with it, and 1.032 to 1.047 with
  this fix. The test runs seed 1. Seed 4 exceeds its limit on the lag, with 4 blocks against 3, in all three versions.
- **Test:** `response_that_ends_soon_after_its_timeout_is_not_duplicated`.
