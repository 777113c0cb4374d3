# A slice and a manifest of another branch were served (partly open)

- **Found by:** a model that tested the store and disks.
- **How it showed:** a node lost its tip, and restarted on another branch. An honest newcomer banned it.
- **Cause:** nothing tied a slice, a manifest or a mark to the blocks of its epoch.
- **Fix:** `blobs/epoch-ids-<page>` records the last block id of each epoch before any of them is written. If another
  block seals the epoch later, they are removed before that header is stored. Each open records the ids for the slices of
  an earlier release, and replaces a damaged page.
- **Rejected:** removing every slice beyond a lost tip, which would cost the whole slice after the loss of `headers/`.
  An id after the droplets would break programs that read a slice file to its end.
- **Cost:** 32 bytes an epoch, and one small write for each epoch that is sealed live.
- **Left:** a slice with its manifest, or a shard of certificates, whose id was never recorded before its headers were lost, or was
  lost with them. It takes a certified fork too. Peers verify what they get, so it costs a ban and never a false block.
- **Why no local fix exists:** such a file names no block. A droplet is the XOR of symbols that the node has pruned, and
  the headers hold only hashes of single symbols. A shard is one of the 64 that a check needs. Only a manifest of the new branch,
  where validators sign one, could test a slice without a download. Otherwise every upgraded node would have to
  download all history, or delete slices that are almost surely right and that the network has counted.
- **Tests:** the expected failure `slice_that_an_earlier_release_kept_from_another_branch_is_not_held`,
  `first_open_ties_the_slices_of_an_earlier_release_to_their_blocks`,
  `surviving_slices_and_marks_are_kept_only_for_the_same_epochs`,
  `checks/regressions/stale_slice_after_fork.py`.
