# Serving an archive

**Problem.** To start a network, about 130 volunteers each had to import 14 TB. One machine should instead serve each its slice.
A slice of one epoch is 3 MB, but its dense droplets need the whole 256 MiB, so a naive server reads 85 bytes for each that it sends.

## What to cache

| Option | Memory | Verdict |
| --- | --- | --- |
| Symbols, with droplets encoded on request | 256 MiB for each epoch that any client has open | Calculated only. Spread clients evict each other, and each slice is encoded twice, for its hashes and its droplets: 48 ms. |
| **Encoded slices** | 3 MB for each open copy | A pass encodes a further slice in 1.4 ms ([encoder](encoder.md)). |

A request that misses is answered `Busy` at once. A waiting response would hold an upload slot, and its client would take it for
silence. A client keeps two copies open with an archive, not eight, or the cache would need four times the memory.

## Scheduling the passes

The model in `crates/protocol/src/serve/passes_tests.rs` is deterministic: 100 volunteers, 300 epochs, memory for 400 slices, 1 s
for a pass, and 1.2 s for the fastest volunteer's slice. Cells are passes for each epoch, and the time until all are done. Without
sharing, every cell would have 100 passes.

| Case | Chosen | Only clients within one epoch | No wait for free memory | Newcomers start at the busiest epoch | Two epochs after it |
| --- | --- | --- | --- | --- | --- |
| Equal, all at once | 1.0, 361 s | the same | the same | the same | the same |
| One arrives every 3 s | 3.2, 998 s | 4.8, 1,466 s | the same | 4.6, 1,391 s | 2.7, 845 s |
| Speeds 1 to 4 | 3.2, 1,440 s | 3.3, 1,440 s | the same | the same | the same |
| Both | 7.0, 2,485 s | 7.6, 2,947 s | the same | 7.0, 2,358 s | 7.2, 2,559 s |
| Speeds 1 to 10 | 9.8, 4,435 s | 7.5, 3,601 s | 7.4, 3,624 s | the same | the same |
| 50 liars ask for random epochs | 1.4, 420 s | the same | the same | the same | the same |
| Memory for 50 slices | 4.7, 2,203 s | the same | 17.0, 5,146 s | the same | the same |

- **A wrong guess:** that the archive should announce its busiest epoch, so that newcomers start there and wrap around. The first
  version spread even simultaneous clients out (4.7 passes). The best version gains 15% in one case and nothing once speeds differ, so
  it was removed. Turns by subnet already favor crowds, which then overtake and absorb single clients.
- Waiting until half of the memory is free costs 23% where slow clients hold it, and gains 2.3x where memory is short.

## The prototype on processes

The test in `experiments/unmerged-features.patch`, with unsigned manifests, on a host with a load average of about 100, so times mean little. A third of the volunteers corrupt,
mislabel, withhold or stall droplets. Volunteers start one after another, which causes most of the extra passes in such short runs.

| Volunteers, history | Passes | Worst download until ready, in slices | Archive's peak memory |
| --- | --- | --- | --- |
| 60, 24 epochs of 64 MiB; three runs | 44, 39, 48 | 1.062, 1.050, 1.058 | 1.2 GB |
| 300, 4 epochs of 256 MiB; three runs | 20, 17, 18 | 1.079, 1.079, 1.102 | 3.3 GB of 4 GiB |

- **The first valid run of 300 failed.** 16 volunteers got no droplet for 10 s, took the archive for a staller, and rebuilt: up to 56
  slices. A client now waits 100 s for an archive. That time counts over all draws, so a false claim costs it once.
  It first applied only to a connected archive, so a restart made the volunteers download raw epochs.
- **The second run in the table was not saved.** Its 300 ids had 248 distinct values, and 52 duplicates require 252. The mean is 260 with a
  deviation of 5.2, so 2% of such networks need a few more volunteers. Avoiding claimed ids would end that, but lets liars steer the draw.
- Each volunteer's first audit follows its join, and downloads about 0.4 epochs. That is 0.07% of a 164 GB slice, but 8 slices of this
  test, which therefore measures until a node is ready.
- The liars answer challenges truly. 200 honest nodes have only about 182 distinct ids, so with 100 liars that fail challenges,
  history is rightly never saved.

## No change to the wire

An archive announces the slice id `0xfffffffe`. Earlier releases ignore it as out of range, but still relay its record and answer
queries for it. It also keeps the archive from counting as a holder. A node of 43f87ef rebuilt a chain from an archive byte for byte.

## What the port changed

| Prototype | Now | Why |
| --- | --- | --- |
| A volunteer waits 100 s for any claimed archive, and ignores its raw offers | It waits for, and keeps no raw copy of, the epochs that the manifest keys have signed as archived | An outage can be longer, and a false claim must not stop retention. |
| Any claim to be an archive blocks `verify --archive`, since liars can pass challenges with its droplets | No such rule | The loss bound counts liars among the 40% whether or not they pass, and one liar could veto every deletion. |
| The offset of every body: 56 MB for 14 TB, and a new import after any change | One position in 32 records and 1 MiB, saved every 10 s and resumed at the first changed file | An interrupted first start read everything again. |

## The first run of `scenarios/archive.toml` failed

452 processes on 4 cores had no volunteer ready after 460 s.

- Every volunteer probed about 100 peers, again and again, for holders of an id that it had chosen because nobody holds it, and it dialed
  all known peers before that choice. The handshakes took the cores, and the archive signed 4 of 8 manifests. Archived epochs now cause neither.
- Two of 300 volunteers stored 56 and 80 MB of epoch 0 raw in their first seconds, which prevents its copy. The logs do not tell which of
  three races it was, so each is closed: an epoch that seems unsealed between two header responses; the 3 s wait for
  manifests ending before the archived statement arrives; and retention selecting an epoch before it does.

## The retraction came too early for slow volunteers

History is saved once about 260 of 300 volunteers have their slices, and the archive then retracted its statement. The others saw
ordinary epochs that one peer offered raw. In a simulation with 45 volunteers, the worst fetched 1.76 slices, the excess as raw bodies.
When the archive also died, it rebuilt its last three epochs: 3.55 slices.

| Option | Verdict |
| --- | --- |
| Retract only when the operator restarts the signer without its archive | An archive that is just switched off would stay declared for good, and every later joiner would wait for it. |
| **A joiner keeps the archived range until its join ends** | Chosen. The retraction says that the range is saved, so the node need not keep it raw in either case. |

A node whose id is final waits for a missing archive for 10 minutes, and then as long as the rebuild would take. It thus loses at most
a factor of two against knowing whether the archive returns. Both rules [have changed since](bugs/retracted_archive_is_awaited.md).

## Uploads of a volunteer

The results below count only downloads. Each volunteer that is ready audits a third of an epoch, which is four slices of a history of 2 GB, and
the volunteers that were still copying served their share of that, and whole slices to others with their id.

| Option | Verdict |
| --- | --- |
| Delay the first audit | It only moves the cost onto the slowest volunteers, and delays the proof that history is saved. |
| **Announce no archived epoch until the node has them all** | Chosen. The archive serves them meanwhile. A node that has given up on the archive announces what it has. |

Simulated with a tenth of `scenarios/archive.toml` and slices of 49 MB, the mean upload until ready fell from 4.58 to 0.22 MB, and the worst time
stayed at 62.5 s. The cost is that no epoch counts as saved until 265 volunteers are complete; the archive is needed until then in any case.

## Results

`scenarios/archive.toml` on 452 processes and 32 cores, release build of 210e902b, three random seeds. Every run passed, `verify --archive`
exited 0, and no honest node was banned. The host was contended in the first two.

| Seed | Volunteers ready, p50 and worst | Their download over the slice, p50 and worst | Archive's CPU | Newcomer after the 40% loss |
| --- | --- | --- | --- | --- |
| 15268 | 98 s, 198 s | 1.07, 1.195 | 110 s | 3.1 s |
| 30368 | 60 s, 161 s | 1.06, 1.124 | 96 s | 3.4 s |
| 19933 | 41 s, 112 s | 1.06, 1.104 | 80 s | 4.1 s |

The scenario first killed 180 volunteers beside its 150 liars, which is 73% of the nodes and not 40%. Its one simulation at full size had
no newcomer ready 30 s later, and was stopped. In the simulator a slice joiner's progress was always 0, so the archive never died there.

## Two failures at 6c708d48

Three of five runs at 6c708d48 and c48d0c06 exited 1. The output of one was kept: ready volunteers had up to 205 MB, against a cap of 33 MB. The new `transfer_ratio` also
showed volunteers that had moved 1.7 and 3.0 times their slice. The simulator checks no disk, so its runs of the same seeds passed. The first guess, the newcomer's memory with
four decoders, was wrong: it peaks at 845 MiB.

**The retraction ended the exemption too early for ready volunteers.** Until its own audit, each saw epochs that the archive and the liars offered raw, and that it had not found saved.

| Change | Raw history that 30 simulated volunteers fetched |
| --- | --- |
| None | 51 MB |
| An archive announces the epochs that it has found saved as its [window](raw-window.md) | 18 MB: liars' offers select an epoch, and the window supplies it |
| **Also, the exemption lasts until the node's own verdict after the retraction** | 0 |

The second change was not measured alone. The first stays for nodes that start after the retraction.

**An outage of 20 s made a volunteer with a provisional id give up.** Its holders fail within seconds, so it announced its partial slice, and the other joiners of its id copied
that. The first fix only withheld the slice for 10 minutes. In a simulation with 40 ids and an outage of 60 s, the mean upload until ready fell from 3.2 to 0.36 MB.
At full size, some of those volunteers then downloaded 7 to 8 slices, the size of the audit that follows a failure. A provisional id now waits 10 minutes for the archive, as a final
one does, which removes both. A joiner whose archive has stopped for good, and whose id has no holder, loses that time once.

Three runs of 95e28305, with only the first fix, passed every check. Their worst downloads were 1.150, 7.98 and 1.157 slices, and the report's `transfer_ratio` 1.92, 7.90 and 2.04.
That ratio is from the first status that says ready. A poll of 244 volunteers in the third run (`experiments/poll_volunteers.py`) found at most 1.09 in the last status before it. Within
the 0.1 to 0.3 s between the two, a volunteer announces its complete slice, and a joiner of the same id copies all of it over loopback.

## As built: files

The node never changes the files, and verifies what it reads from them. A restart reads only the last epoch that it had
indexed, and everything from the first file whose size or modification time differs.

| Fault | At the start | While it runs |
| --- | --- | --- |
| A file is missing, torn, changed or of another chain, or leaves a gap | Exit 1, with the file and any offset and height | `local_error` names the file. The epoch is not offered until it is readable again. |
| A file of an earlier start is left out or out of order | The node starts | `local_error` names the first unsaved epoch that the files lack. |
| A read hangs | | Other work waits 2 s at most, and `local_error` follows after 30 s. |
| The last blocks have no certificate | They are left out, with a warning | |

## As built: costs

A *pass* reads one epoch, and encodes the slices of all volunteers that are at it or just before it.

| Resource | Use |
| --- | --- |
| Uplink | One slice for each volunteer: 49 TB for 300 volunteers and 14 TB |
| Disk space | That of any node, and all certificates until the network has saved them |
| Disk reads | Each epoch once to index, to sign and to challenge it. One pass if the volunteers keep pace, and [more](archive.md) if not. |
| Memory | Three quarters of what signing leaves of `--memory-limit`. With default epochs, 400 MB of that plus 10 MB for each volunteer avoid extra passes. |
| One peer | Subnets take turns to choose the next pass. Each gets three, then one for every four droplets that it downloads, plus one in 10 s. |
