# A read stored a whole archived epoch

- **Found by:** a model that tested joins.
- **How it showed:** a read of 64 KiB on a volunteer downloaded and kept 33 MB, and a stream would have filled the disk.
- **Cause:** with too few droplets, a stream's only other source was the store. One stored body makes its epoch partly raw, which the node must complete and prove.
- **Fix:** the raw bodies that only the API's streams need go to a read buffer in memory. Each stream buffers its next bodies, up to a 64th of the memory limit
  and between 2 and 8 MiB. They are never announced. This applies to an epoch that is archived or that one peer offers whole, and to a storage node's unsealed blocks.
- **Rejected:** storing the bodies and deleting them without a proof, as a reader does. A POST or a drain may have come to count on the same bodies.
- **Cost:** a repeated read downloads its block again, unless `--cache-limit` is set. Such a stream has less in flight than a fetch for the store.
  Where peers offer only parts of an unarchived epoch, the bodies are still stored, since the decoder takes them from there.
- **Tests:** `stream_stores_no_body_of_a_saved_epoch_that_one_peer_offers_raw`, and `read_stores_archived_epoch.py` and
  `stream_stores_archived_history.py` in `checks/regressions`.
