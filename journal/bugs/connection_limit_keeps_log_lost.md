# Under a connection limit, a lost log was not rebuilt after a 40% loss

- **Found by:** a model tester, as a gap in the fix of [lost_log_stays_after_holder_loss](lost_log_stays_after_holder_loss.md).
- **How it showed:** with `--max-connections 64` and 120 holders, `local_error` named the log after 120 s, while a read of that epoch succeeded.
- **Cause:** the node needed either 86 slices connected at once, or enough possible holders to save the epoch.
- **Fix:** for lost bodies, a node with such a limit needs only enough possible holders to rebuild it.
- **Cost:** dead addresses count as possible holders until they are dialed, so such a node can start a rebuild in vain.
- **Test:** `lost_log_is_rebuilt_under_a_connection_limit_from_holders_that_cannot_save_it`, and the script of this name.
