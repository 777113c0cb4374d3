# Overlapping reads raised a false `local_error`

- **Found by:** a model tester. It is a regression from fbac5cc6, which stored the bodies of such reads.
- **How it showed:** while four clients read overlapping ranges from a volunteer, 30 to 50% of its statuses said "the raw body at height N is not stored". No response was wrong.
- **Cause:** the inventory lists a buffered body until the job that discards it has run. Another stream's delivery started from it meanwhile, and failed.
- **Fix:** a body is not deliverable once its discard is queued.
- **Rejected:** removing it from the protocol's copy of the inventory, since an inventory that is already on its way lists it again.
- **Cost:** none. The second stream downloads the body again, as it did after the failure.
- **Test:** `stream_takes_no_buffered_body_whose_discard_is_queued`, and the script of this name.
