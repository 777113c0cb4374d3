# A holder that had withdrawn an epoch counted toward its proof

- **Found by:** a model that read [each verdict that permits a deletion](../deletion-verdicts.md). It was shown in a protocol test only.
- **How it showed:** a node with part of an epoch pruned it after a rebuild, counting a sender that had since announced the loss of its slice.
- **Cause:** the proof required that the sender was still connected and had the same id, but not that it still announced the epoch. A rebuild can take hours.
- **Fix:** it must still announce it.
- **Cost:** none; the challenge of the open decoder finds other holders.
- **Test:** `droplets_of_a_rebuild_do_not_count_once_their_sender_has_withdrawn_the_epoch`.
