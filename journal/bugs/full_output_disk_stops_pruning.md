# A full output volume stopped pruning

- **Found by:** a model that tested the system; it wrote none of the code.
- **How it showed:** while the volume of `--output` was full, the data directory on another volume held five saved epochs raw: 679 MB against a cap of 11 MB.
- **Cause:** an epoch is not pruned while a consumer that keeps up is about to need it. A consumer counted as slow only once a single delivery had
  lasted 2 s, which one that fails at once and is retried never does.
- **Fix:** failed attempts at the same block count toward those 2 s.
- **Cost:** after such a fault, the output rebuilds the pruned epochs from the network, as it does after a blocked pipe.
- **Tests:** `output_whose_deliveries_keep_failing_delays_no_prune`; `checks/regressions/full_output_disk_stops_pruning.py`.
- **The script** first required the storage cap, which its control missed too: the output fetched part of a pruned epoch again from peers that were
  about to prune it. Its five nodes can rebuild nothing, so no proof removes that part. It now requires that no epoch stays wholly raw.
- **The original script,** which requires the storage cap, is `full_output_disk_exceeds_cap.py`. It ended with 67 to 117 MB against a cap of 11.
  A slow output now stores no pruned epoch raw, except its next one after a stall of 30 s, and the script ends with 8 MB.
  Where only raw copies exist, an output that has failed thus resumes up to 30 s later. The test is `failing_output_stores_no_pruned_epoch_raw_until_its_next_block_is_overdue`.
