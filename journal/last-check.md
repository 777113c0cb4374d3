# The last check of the promises

It ran on release builds of e506c418, on a machine that was overloaded throughout, with a quarter of its time stolen. The only later change of the product's behavior is
[the fix of the loss that it found](bugs/drain_misses_damaged_frame_header.md), after which five scripts of drains ran again. **The check is incomplete, and not all of it passed.**

## The record of clients

A model that wrote none of the product ran unchanged processes on 6 cores of a loaded machine. The checker detected all 31 planted errors, in records A and C.
Each run has 3 undialable nodes, and ends with the loss of holders and a rebuild whose every block matches the ledger's. "Old" nodes start on fbac5cc6. Kills and wipes include that loss.

| Run (seed) | Nodes | Faults | HTTP requests, commands | Final loss, rebuilt blocks |
| --- | --- | --- | --- | --- |
| A (9101), pinned | 16: 3 liars, 4 old | 31 kills, 2 pauses, 34 nodes cut off, 10 wipes, 2 old disks, 10 damaged files, 6 drains | 56,149 (46,491 by 400 keep-alive clients), 454 | 5 of 13, 1,812 |
| B (9102), 64 MiB except signers | 14: 2 liars | 31 kills, 15 pauses, 31 cut off, 11 wipes, 6 drains | 10,476, 291 | 4 of 10, 2,220 |
| D (9105), sparse certificates | 16: 3 liars, 4 old | 15 kills, 4 pauses, 31 cut off, 9 wipes, 1 old disk, 3 drains | 62,117 (53,679 keep-alive), 263 | 5 of 13, 1,582 |
| C (9104), `min_saved_slices` 150 | 173: 9 liars, 55 old | 74 kills, 5 pauses, 137 cut off, 62 wipes, 5 drains | 6,689, 71 | 59 wiped and 9 liars of 170 (40%), 1,074 |

In C the archive had left, and 160 of 164 honest nodes held none of the 3 sealed epochs raw. A first try (9103) ended at the harness's thread limit, and was not judged.
Of the 20 drains, 9 exited 0. The others reached the 25 s timeout, most with an undialable successor. Scripts added 101 drains to a sole peer (damaged files, kills, mixed releases, 256-byte blocks), and streams at 64 and 128 MiB.
- **Judged:** P1-5, 9-11, 13, 17-19, 21-26, 28, 31-33, 35, 36, 38, 39, 56-58, 61-63, 68-76, 78-82, 84, 85, 87-89, 106, 107, 117, 118. Several only in part: P4 and P106 as "pruned", not in bytes; P10 and P11 as "too few holders save nothing"; P17 with kills, not power losses.
- **Not judged:** P6-8, 12, 14-16, 20, 27, 29, 30, 34, 37, 40-55, 59, 60, 64-67, 77, 83, 86, 90-105, 108-116, 119-123, and the default of 200 slices.
- **Violation, P21 and P23 (`drain_misses_damaged_frame_header`):** with one flipped bit in a frame header of the sole successor's raw log, `drain` exits 0, and the block is lost at the successor's restart. 4 of 4 cases, on fbac5cc6 too.
- **Regression (`stream_of_previous_epoch_delays_readiness`):** at 64 MiB, two slow streams keep a node that missed two epochs unready for over 30 s, against 2.2 s on fbac5cc6. Its records are right.
- **Flagged, but documented:** in A, `verify-proof` refused 32 proofs with its message for an earlier release and a pin; each overlapped a proof request to an old node. In D, a stalled POST was closed without 408 (P76) at the connection limit, which closes the longest inactive.
- **Delays and refusals:** in C, 14 responses paused for 30 to 48 s. Old nodes gave 503 for 404 five times (P71). At the connection limit, about 15% of requests on reused connections found them closed; 400 clients in one event loop, with pauses of 0.2 s, lost none of 19,800.

The records have no false block, gap, lost acknowledged block, false readiness, ban of an honest node or excess memory.

## Black-box scenarios, upgrades and changed tests

Another model that wrote none of the product ran these with seed 1, on eight shared cores.

- **Passed at the first run (16):** `small`, `large`, `reinstall`, `next-height`, `lost-epoch`, `certificates`, `output-files`, `fork`, `small-partitions`, `drain`, `pins`,
  `schedule`, `lost-files`, `lost-headers`, `clocks`, `upload-limit`. No run showed a lost or a false block.
- **`cometbft` failed once** on a timeout. The starved Python mock served 1 to 10 blocks/s, so no `feed` finished a batch in its 15 s. A second run, with more CPU time, passed.
- **`archive` failed twice,** first on a timeout: the starved archive served about 18 of 690 slices. With 30 volunteers, fbac5cc6 was no faster (28 s, one run each).
  **A second run passed that phase in 100 s and reached its end, but failed too:** a node with `--max-connections 64` had 66 to 80 peer sockets in 6 of 22 samples, its only breach.
  The cause was not found, and the run was not repeated. Treat it as an open breach of that limit. `archive` has still never passed whole.
- Both second runs were diagnostic, with the same seed and limits, under `setsid` (a scheduling group of their own). `reinstall` ran so too.
- **Not run:** `large-partitions`, for lack of time, and anything on later commits, such as 392efa13.
- **Upgrades passed.** 20 posted directories of 9c8b573, 43f87ef, ddf3207, 6f1e2f3 and fbac5cc6 (dense or sparse, killed or stopped) returned each record, also after a restart;
  for 9c8b573, with the certificates that it had kept. 105 imported slices, 21 of each release, gave five whole streams and a rebuild. So did 140 nodes of fbac5cc6 with sharded certificates.
  Not run: shards of the older releases, and directories with manifests.
- **a0faf363:** as strict. It compares the whole report, with the documented `unlinked` line.
- **5735f7a7:** justified. The set-up waits for a precondition, and no assertion changed. `verify --archive` just after readiness is no longer tested.
- **ca37009f:** the control is right, but `replace.toml` kept its newcomer at 90 s, when relays alone supply history. Both changes were [undone](bugs/minting_control_uses_lingering_epochs.md).
- **0ccf8ec4:** as strict; only a log line changed.
- **32e744e6, 555f193d:** weaker in part. They allow 11 extra downloads for 24 repeats, and no longer test 120 concurrent reads of one block, whose flake has an unconfirmed cause.
  `popular_block_downloads_again.py` tests that case unchanged, but not in CI. A bound of 3 downloads on the old test would have kept the guard.
- **`rpc_commit_batches_exceed_memory.py`:** stricter than the find: the same limit, and 160 more readers. Neither checks that the batches are answered.

## Regression scripts

512 of the 628 scripts ran, and 495 passed at their first run. The other 116 have no verdict on this commit; most start over 100 nodes. All 20 scripts of rank 1 passed, and so did 19 of
their controls. That of `storage_nodes_prove_false_slices` failed in its set-up three times, and once on b82c1f3b: no storage node copied its slice from the mock. On fbac5cc6 all 215 do, in under a third of the CPU time. Seven of the 17 failures were expected. Each other was repeated at most twice, to tell a lack of CPU time from a bug:

| Script | First run | With less load |
| --- | --- | --- |
| `prunes_end_among_liars`, `mixed_releases_save_and_prune` | Some of 140 nodes had not pruned in time. | Passed |
| `released_versions`, `stale_status_rewinds_feed`, `thread_limit_aborts_feed`, `thread_limit_stops_node` | The set-up timed out. | Passed |
| `rolling_upgrade` from 6f1e2f3 | Before any upgrade, the ledger posted 10 blocks in 60 s. | The same. From fbac5cc6 it passed, with no error in 426 reads. |
| `one_raw_offer_changes_storage_role` | One node acted as a full one for some seconds. | The same, so it is [open](bugs/one_raw_offer_changes_storage_role.md#still-open). |
| `upload_socket_buffers` | Some uploads got a 503. | Not repeated |
| `verify_rate` | `--network` checked 45 epochs a second and `--archive` 18, against 30. | Not repeated |

On the same overloaded cores, three steps of CI failed at db49fa29, and each passed when it had the CPU: the uplink check (83% of the link, then 95%),
`certificates_over_the_cap_are_coded_and_survive_a_40_percent_loss` (a timeout), and `empty-start`. In that scenario 198 of 200 late nodes never became ready, and the others passed the storage cap.
The checker also found posted blocks pruned, although its monitor had seen too few holders of their epoch. The printed violations include no unsafe prune, so the monitor
had probably fallen behind and seen neither the slices nor the prunes. That was not confirmed.
