# A slice and a manifest of another branch were served

- **Found by:** a model that tested the store and disks.
- **How it showed:** a node lost its tip, and restarted on another branch. An honest newcomer banned it.
- **Cause:** nothing tied a slice, a manifest or a mark to the blocks of its epoch.
- **Fix:** `blobs/epoch-ids-<page>` records the last block id of each epoch before any of them is written. If another
  block seals the epoch later, they are removed before that header is stored. Each open records the ids for the slices of
  an earlier release, and replaces a damaged page.
- **Fix for the files of 0.1.0:** a process verifies each stored manifest against its headers before it first serves the epoch. One
  that fails is of another branch, and is removed. So are the slice and the marks, unless the manifest's hash of that slice matches under
  the present last block id, in which case only the signers have changed.
- **Fix for a slice of 0.1.0 beside a manifest of the present branch:** the manifest contradicts a stale slice exactly as a false
  manifest contradicts a true one. So the node keeps serving the slice, rebuilds that epoch, and encodes the slice again, one epoch at a
  time. If the result differs, the saved mark and the repair droplets go too. If the manifest contradicts the result as well, it is
  false, and `blobs/false-manifest` ends all such rebuilds: leaked keys could otherwise make every node download all history.
- **Fix for a slice of 0.1.0 beside its raw epoch:** `blobs/unchecked-slices` lists the slices that a start found without an id. Each is encoded
  again once all bodies of its epoch are held, and replaced if it differs. That downloads nothing, and a correct slice needs no disk space.
  It costs an upgraded node one read of its raw epochs, or one at each start while its disk is full. A prune does not wait for it.
- **Failed attempt:** withholding only the droplet hashes of a contradicted slice. The newcomer then fetched the droplets, and still banned the
  node in 6 of 6 runs of `stale_slice_after_upgrade.py`. The attempt was undone.
- **Rejected:** removing or withholding a contradicted slice, which would let one false manifest take an epoch from every node at once.
  Also removing every slice beyond a lost tip, which would cost the whole slice after the loss of `headers/`.
  An id after the droplets would break programs that read a slice file to its end.
- **Cost:** 32 bytes an epoch, and one small write for each epoch that is sealed live. One check of a manifest's signatures for each
  epoch that a process serves. A false manifest costs each directory one download of an epoch, during which the node announces that it
  is syncing.
- **Left:** a stale slice is served until its rebuild ends, and for good if its epoch is not raw and has no manifest, or only a false one. So is a
  stale shard of certificates. That concerns files whose id was never recorded before their headers were
  lost, or was lost with them. It takes a certified fork too. Peers verify what they get, so it costs a ban and never a false block.
- **Why no local fix is left:** such a file names no block. A droplet is the XOR of symbols that the node has pruned, and
  the headers hold only hashes of single symbols. A shard is one of the 64 that a check needs.
  Without a manifest, every upgraded node would have to download all history, or delete slices that are almost surely right and that the
  network has counted.
- **Tests:** the expected failure `slice_that_an_earlier_release_kept_from_another_branch_is_not_held`,
  `first_open_ties_the_slices_of_an_earlier_release_to_their_blocks`,
  `surviving_slices_and_marks_are_kept_only_for_the_same_epochs`,
  `slice_that_an_earlier_release_kept_with_its_manifest_from_another_branch_is_not_served`,
  `slice_is_kept_beside_a_false_manifest_and_beside_one_of_other_signers`,
  `slice_of_another_branch_is_disputed_by_a_manifest_and_replaced_with_its_mark`, `disputed_slice_is_encoded_again_once`,
  `false_manifest_disputes_a_slice_once_and_removes_nothing`,
  `slice_without_a_recorded_id_is_replaced_once_its_epoch_is_raw`, `correct_slice_without_a_recorded_id_is_confirmed_on_a_full_disk`,
  `prune_before_a_repeated_encoding_of_a_held_slice_is_no_error`,
  and in `checks/regressions/`: `stale_slice_after_fork.py`, `stale_slice_without_manifest.py`, `stale_slice_beside_raw_epoch.py`.
  `stale_slice_after_upgrade.py` is expected to fail: in most runs on one core, the earlier release has already fetched the present manifest.

The durable tip now keeps a node on its branch. The files that 0.1.0 has left [stay open](../pinned-block.md#stale-slices).

## The headers refute almost every stale slice

"No local fix is left" was a wrong guess. Slot 0 is a plain symbol, whose index is the slice id plus a rotation that the epoch's last block id
seeds. Each process now verifies it before the first use of an unchecked slice, and removes a slice that fails, with its marks and repair
droplets. No manifest takes part, so a false one removes nothing. `stale_slice_after_upgrade.py` and
`slice_that_an_earlier_release_kept_from_another_branch_is_not_held` pass. The cost is one droplet and the epoch's headers, once for each process.

A pass is no proof. With 1,024 symbols, two branches have the same rotation in 1 of 1,024 epochs. If that symbol also lies in bodies that they
share, as before the fork, slot 0 is right and the other 11 droplets are false. Two symbols of only zeros are equal too. So the disputes
and the list of unchecked slices stay, and manifest keys use the disputes as well. These options were judged by argument:

| Option | Why not |
| --- | --- |
| Check all slices in the open | 55,000 droplets are 14 GB before the start. |
| Withhold a slice until a second droplet is tested through peers | Where all nodes upgrade, each waits for the others: the plain droplets of 200 slices cover a fifth of the symbols. |
| Withhold a shard until its audit | The same, since an audit needs 64 shards. Only the 1 shard in 16 with an index under 64 is verifiable alone. |
| Distrust the neighbors of a refuted slice | The stale epochs are consecutive, but one alone is the likeliest case, since a lost tip has under 256 blocks. |

A refuted slice also takes the shards that end within its epoch and have no recorded id. The first read of a shard checks those slices.
At first only slot 0 did that: a slice that differed from its new encoding was replaced, and its shards stayed for good. Now both remove them.
A damaged slice refutes nothing, so its shards stay. The test is `replacement_of_an_old_slice_removes_its_shards_only_if_it_is_intact_and_differs`.

## Still open

What is left is a [known issue](../../docs/known-issues.md#wrong-answers), not unread damage: the bytes are read and served, and cause a ban. It needs a certified fork, headers lost under 0.1.0 during it, a stale epoch that is not raw, and
then the same slot 0 on both branches; or a shard whose epoch has no refuted slice.

The code of the shards is systematic: indices 0 to 63 hold plain certificates, which the headers could refute. That check, for 1 shard in 16,
is not built. No rule can withhold the other files. Each other droplet is the XOR of several symbols of which the directory has only hashes,
and each other shard is one of the 64 that a check needs. So the directory cannot be told from a correct one of 0.1.0. A rule that withholds the first withholds the
second, and a network of such directories then has no copy of its pruned history, nor any peer that could confirm a slice. These attempts to
break that argument failed:

| Attempt | Why it fails |
| --- | --- |
| A trace of the lost tip | 0.1.0 leaves none, and rewrites the tip file. |
| File times | Both branches were built at the same time. |
| The padding of the symbols | It bounds a droplet's last nonzero byte, which is equal for blocks of equal size. |
| A pin as the sign of a fork | A genesis file may have one without any fork, and every node would withhold at once. |
| Serve the slice, and test one sparse droplet through peers, as a joiner tests its copies | It would find the slice, but only after serving it, and finds no shard. Every directory of 0.1.0 would pay up to 8 droplets for each of its slices of 12. Not built. |
| Check the systematic shards | They are 1 in 16, and one holds a whole certificate for sure only if its bundle has about 128. Not built. The audit of an interval already restores the certificates of a shard that too few peers share. |

The bytes reach no output and count toward no deletion: a peer checks each symbol and certificate against the headers, and each sample against
its raw epoch. The node is one of the 40% that may lie, for one epoch. A manifest or the raw epoch replaces the slice.

The expected failure is `stale_slice_whose_plain_symbol_is_on_both_branches_is_not_served`.
