# Roles, the monthly upload limit and the read cache

A follower of a chain with 2 MB every 5 s moves about 2 TB a month to keep a slice of 12 GB. One block without a running node cost a
whole epoch, and an indexer at the tip downloaded all history for a slice that it did not want.

## The reader

| Option for its raw bodies | Result |
| --- | --- |
| Delete them on the usual proof of holders | Rejected. A proof needs the whole epoch, so one block read at the tip would cost 268 MB after the seal. |
| Delete them with no proof, if they can only have come from peers | Chosen. A reader is a temporary peer, so no proof or drain counts it. It refuses POST, and a directory that another role has used. |

A first version still fetched an epoch whole where peers hold it only raw: 5.97 MB had arrived for a block of 65 KB when `get` ended. A
reader now requests only the heights of its streams. Preferring raw offers to a partial read was not built, since false offers would delay every read.

## The storage node

It is a slice join that never ends: the newest epoch stays deferred, and the existing copier fetches it. The wait is random, so that among
storage nodes of one id, one fetches the epoch and the others copy it.

Whether the network can save was first meant to follow the count of possible holders. That count drops whenever recent peers wait for a
redial, and each change to `full` costs an epoch. The node uses two steadier facts: the size of its address book, and what its outbound peers keep raw.

In `scenarios/simulated/roles.toml`, a storage node moved 5.2 MB in 115 s, a full node 128 MB and an idle reader 0.14 MB. Audits caused most
of the storage node's traffic, so it now skips the early ones. The scenario was not measured again after that change, nor at Dunmere's scale.

## The monthly limit

A calendar month would pause all limited nodes in the same last days, after others had pruned on their samples. A token bucket avoids that,
but either allows twice the limit in a month or refuses a burst that is far below it. A rolling window of daily counts has neither fault,
and fits any billing day.

## The cache

Spilling the partial reads' symbols to disk would also have served ranges, and exists for audits. It takes a descriptor and a layout for each
epoch, and ends with the process. The cache therefore holds whole records, one file each.

## As built: storage nodes

After each seal, a storage node copies its slice from another holder of its id, and checks it against the [manifest](../docs/manifests.md).
If none has it after a random wait of up to 10 minutes, the node downloads that epoch and encodes the slice itself. **Without
manifests it does so for every epoch**, and saves only the uploads. Reading or posting a block of the unsealed epoch has the same effect for that epoch.

It is ready with the newest header, and while at most the two newest slices are missing. It acts as a full node, which `acting_role` in
the status shows, while it knows fewer than `min_saved_slices` addresses, or most of its peers keep the third newest epoch unsaved.

## As built: limiting traffic

| Flag | Effect |
| --- | --- |
| `--upload-limit`, `--download-limit` | Bound the rate. `--upload-limit 1.5Mbit/s` stays under 500 GB a month, and the node remains a holder. |
| `--monthly-upload-limit SIZE` | Bounds the uploads of any 31 days, across restarts. It counts the bytes of peer connections, without TCP's own. |

At 15/16 of the monthly limit, a node refuses all requests and tells its peers not to count it as a holder, until old days leave the
count. The rest of the limit is for its own requests and announcements, which continue even beyond it. The status has
`monthly_uploaded_bytes` and `is_upload_paused`. A [drain](../docs/retiring.md) overrides the limit. Do not set it on a node to which the ledger posts.
