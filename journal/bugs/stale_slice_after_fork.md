# A slice and a manifest of another branch were served (partly open)

- **Found by:** a model that tested the store and disks.
- **How it showed:** a node lost its tip, and restarted on another branch. An honest newcomer banned it.
- **Cause:** nothing tied a slice, a manifest or a mark to the blocks of its epoch.
- **Fix:** `blobs/epoch-ids-<page>` records the last block id of each epoch before any of them is written. If another
  block seals the epoch later, they are removed before that header is stored. Each open records the ids for the slices of
  an earlier release, and replaces a damaged page.
- **Fix for the files of 0.1.0:** a process verifies each stored manifest against its headers before it first serves the epoch. One
  that fails is of another branch, and is removed. So are the slice and the marks, unless the manifest's hash of that slice matches under
  the present last block id, in which case only the signers have changed.
- **Rejected:** removing every slice beyond a lost tip, which would cost the whole slice after the loss of `headers/`.
  An id after the droplets would break programs that read a slice file to its end.
- **Cost:** 32 bytes an epoch, and one small write for each epoch that is sealed live. One check of a manifest's signatures for each
  epoch that a process serves.
- **Left:** a slice without a manifest of its own branch, or a shard of certificates, whose id was never recorded before its headers were
  lost, or was lost with them. It takes a certified fork too. Peers verify what they get, so it costs a ban and never a false block.
- **Why no local fix is left:** such a file names no block. A droplet is the XOR of symbols that the node has pruned, and
  the headers hold only hashes of single symbols. A shard is one of the 64 that a check needs.
  - A manifest of the new branch contradicts a stale slice exactly as a false manifest contradicts a true one. Removing or withholding the
    slice would let one false manifest, also of retired validators, take an epoch from every node at once. A node could instead rebuild
    that epoch from its peers, and compare. That was not tried; false manifests would then make every node download all history.
  - Otherwise every upgraded node would have to download all history, or delete slices that are almost surely right and that the
    network has counted.
- **Tests:** the expected failure `slice_that_an_earlier_release_kept_from_another_branch_is_not_held`,
  `first_open_ties_the_slices_of_an_earlier_release_to_their_blocks`,
  `surviving_slices_and_marks_are_kept_only_for_the_same_epochs`,
  `slice_that_an_earlier_release_kept_with_its_manifest_from_another_branch_is_not_served`,
  `slice_is_kept_beside_a_false_manifest_and_beside_one_of_other_signers`,
  and in `checks/regressions/`: `stale_slice_after_fork.py`, `stale_slice_after_upgrade.py`.
