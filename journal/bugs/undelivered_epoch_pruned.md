# A joiner pruned an epoch that it had yet to deliver

- **Found by:** a model, in the samples of [500 machines](../stampede-time.md).
- **How it showed:** two returning nodes held all 270 MB of the newest epoch, pruned it, and downloaded it again.
- **Cause,** read from the code: a delivery of over 2 s made the output slow until the end of its epoch, and a slow consumer delays no prune. A returning node first
  writes its old tail in one delivery, and then spends its whole join in that epoch.
- **Fix:** the output also has the time for an epoch at 10 MB/s, and is no longer slow once a delivery has succeeded.
- **Cost:** a blocked pipe delays a prune by 29 s with default epochs, against 2.
- **Test:** `undelivered_epoch_is_pruned_only_while_the_output_is_blocked`.
