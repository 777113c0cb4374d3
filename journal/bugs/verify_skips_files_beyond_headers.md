# `verify` skipped slices and manifests beyond lost headers

- **Found by:** a model tester.
- **How it showed:** after the loss of `headers/tip`, `verify --drop-damaged` neither named nor removed a damaged slice of a later epoch.
- **Cause:** it read only the epochs that the stored headers seal. The other files count as held again once their headers return.
- **Fix:** it also checks the slices, repair droplets, manifests and drafts of later epochs. The last slice may be the only evidence of the
  lost headers, so `blobs/sealed-epoch-count` records its epoch before it is checked. At first that write came before all other files, so
  a full disk kept them all, as a model tester found.
- **Cost:** one small file, which earlier releases ignore.
- **Tests:** `full_disk_keeps_only_the_last_damaged_slice_beyond_lost_headers`, `checks/regressions/drop_damaged_full_disk.py`,
  `damaged_files_beyond_lost_headers_are_dropped_and_the_loss_stays_reported`.
