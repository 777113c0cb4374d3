# One read made a storage node download a whole epoch

- **Found by:** a model that tested the core, on fbac5cc6.
- **How it showed:** after one read of an unsealed block of 0.26 MB, the node downloaded 34 to 42 MB at the seal, against 0.47 MB without the read.
- **Cause:** the read stored the body raw, and an epoch with a raw body is rebuilt instead of copied.
- **Fix and cost:** the body stays in the [read buffer](read_stores_archived_epoch.md).
- **Tests:** `storage_node_keeps_the_unsealed_bodies_of_a_stream_in_memory_until_they_are_delivered`, `checks/regressions/storage_read_downloads_epoch.py`.
