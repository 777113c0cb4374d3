# A limit on connections kept part of a saved epoch raw

- **Found by:** a model that tested the system.
- **How it showed:** under `--max-connections 64`, a node that restarted between the write of a slice and the prune kept half of that epoch, and passed the storage cap.
- **Cause:** the proof for a part needs the whole epoch, and the node rebuilt it only while 128 holders were connected at once.
- **Fix:** under such a limit it also rebuilds the epoch if the known addresses may have saved it. The rebuild and [the proof](connection_limit_keeps_certificates_raw.md) visit the holders in turn.
- **Tests:** `partly_raw_epoch_is_rebuilt_from_more_holders_than_can_be_connected`; `checks/regressions/connection_limit_keeps_partial_epoch.py`.
