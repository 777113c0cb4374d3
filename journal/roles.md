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

In `scenarios/simulated/roles.toml`, a storage node first moved 5.2 MB in 115 s, a full node 128 MB and an idle reader 0.14 MB. Audits caused most
of the storage node's traffic, so it now skips the early ones.

`scenarios/simulated/storage-role.toml` (`--tick-ms 5`) has the default epochs, 2 MB blocks with 101 signatures, and a third lying. These are
the means of the profile's `series` after the first 20 s. They include two seals, and two audits among the eight nodes, four times their share.

| Role | Down | Up | Share of a follower |
| --- | --- | --- | --- |
| Follower | 405.5 kB/s | 602.5 kB/s | |
| Storage | 17.9 kB/s | 6.2 kB/s | 2.4% |

A follower here also supplies the liars. Against one that uploads only what it downloads, the share is 2.97%.

## Bytes against latency in a small network

Reads were tuned on 1,000 nodes, where a first read takes 2.4 times its bytes. On 450 processes with a third lying, eight cold `get`s took
2.0 to 5.9 times, and skewed reads with a cache 3.5 times the distinct blocks. Under half of the ids exist there, so a symbol takes about 2.4
honest droplets, and replacing one late droplet requests several. The floor of 32 hedged requests alone is 4.2 times a 2 MB block.

These are 46 first reads of cold readers on that network in the simulator. The mean also counts the readers' other traffic.

| Variant | Median ratio | Worst | Mean | Latency, p50 | Worst |
| --- | --- | --- | --- | --- | --- |
| As for a full node | 5.37 | 7.77 | 5.03 | 0.8 s | 3.3 s |
| No hedging | 2.76 | 3.23 | 3.71 | 3.2 s | 8.1 s |
| Request a droplet only once its other neighbors are verified | 4.16 | 6.56 | 4.13 | 1.6 s | 8.1 s |
| An eighth of the weight of delay | 3.78 | 6.83 | 3.91 | 1.3 s | 4.7 s |
| Never replace a request that is on time, nor prefer proven peers | 4.30 | 8.85 | 4.55 | 0.8 s | 3.1 s |
| Hedge within 3 droplets for each symbol | 3.35 | 4.70 | 4.32 | 2.3 s | 6.5 s |
| **Within 2.5, lifted after 2 s without progress** | 3.03 | 4.18 | 4.02 | 2.8 s | 7.1 s |

Another seed gives the chosen one a median of 2.99 and a mean of 3.16. A budget, unlike no hedging, does not bind where plans are short. It
costs seconds, so only readers have it. Its first version had no time limit, and one read then waited 30 s for a dripping holder.

`checks/regressions/reader_costs.py` measures the same on processes. Both runs shared their cores with builds, at a load of 200 to 700.

| Bytes over those of the blocks | Target | Before | With the budget |
| --- | --- | --- | --- |
| Eight cold `get`s, with headers and handshakes | 4 | 2.0 to 5.9, mean 4.0 | 2.6 to 7.5, mean 4.3 |
| Four ranges of 20 blocks | 4 | 2.4 to 2.8 | 2.3 to 3.0 |
| 3,000 skewed reads with a cache, over the distinct blocks | 3 | 3.51 | 3.04 |

So the simulator's gain did not appear for `get`, and the cause is not established. A `get` plans as soon as it has the headers, when its
address book may be incomplete, which the simulated readers' was not. Starved cores also lift the budget. The next steps are a run on
idle cores, and a wait for the address exchange.

## The monthly limit

A calendar month would pause all limited nodes in the same last days, after others had pruned on their samples. A token bucket avoids that,
but either allows twice the limit in a month or refuses a burst that is far below it. A rolling window of daily counts has neither fault,
and fits any billing day.

A reserve of 1/16 alone let a node exceed a limit of 8 MiB in one run of ten under load, since the sockets took 560 KB between two
counts. The reserve is now at least 32 MiB, the most that the server holds unsent, or half of a smaller limit.

## The cache

Spilling the partial reads' symbols to disk would also have served ranges, and exists for audits. It takes a descriptor and a layout for each
epoch, and ends with the process. The cache therefore holds whole records, one file each.

## As built: storage nodes

After each seal, a storage node copies its slice from another holder of its id, and checks it against the [manifest](../docs/manifests.md).
If none has it after a random wait of up to 10 minutes, the node downloads that epoch and encodes the slice itself. **Without
manifests it does so for every epoch**, and saves only the uploads. Posting a block of the unsealed epoch has the same effect for that epoch.

It is ready with the newest header, and while at most the two newest slices are missing. It acts as a full node, which `acting_role` in
the status shows, while it knows fewer than `min_saved_slices` addresses, or most of its peers keep the third newest epoch unsaved. Other
storage nodes count against that, [unless a census finds the holders too few](bugs/one_raw_offer_changes_storage_role.md). One offer suffices
[once its own dials show that epoch unsaved](undialable-votes.md#the-storage-role).

## As built: limiting traffic

| Flag | Effect |
| --- | --- |
| `--upload-limit`, `--download-limit` | Bound the rate. `--upload-limit 1.5Mbit/s` stays under 500 GB a month, and the node remains a holder. |
| `--monthly-upload-limit SIZE` | Bounds the uploads of any 31 days, across restarts. It counts the bytes of peer connections, without TCP's own. |

At 15/16 of a monthly limit of 512 MiB or more, a node refuses all requests and tells its peers not to count it as a holder, until old days leave the
count. The rest of the limit is for its own requests and announcements, which continue even beyond it. The status has
`monthly_uploaded_bytes` and `is_upload_paused`. A [drain](../docs/retiring.md) overrides the limit. Do not set it on a node to which the ledger posts.
