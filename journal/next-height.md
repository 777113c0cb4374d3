# Where a ledger continues

## Problem

`next_height` counted headers. A replica that had 120 headers and 10 bodies when its only peer died told the ledger to
continue at 120. Blocks of an epoch that was once marked as saved got a 200 and were dropped.

## Options

These were compared by argument, not measured.

| The node asks for the first body that is not | Fault |
| --- | --- |
| raw | A ledger at the tip is sent back to height 0. |
| raw or in its slice | A ledger that restores a lost epoch is sent to the tip after one block. |
| raw, or in its slice and behind the ledger (chosen) | A ledger that goes back, and then obeys, posts all later history. |
| as above, or marked as saved | The second lost epoch is skipped, because its mark is outdated. |
| as above, with the mark counting only while peers still offer the epoch | Built first. Enough liars made a ledger skip a lost epoch. |

The last option saved little anyway: a POST that crosses into an epoch clears its mark, so it skipped only after a POST
that ended at an epoch's end. Every posted body is stored, and only a new proof prunes it.

## Cost on a healthy network

With 240 holders and 8 MiB epochs, posting ten pruned epochs grew a directory from 1.3 to 85 MB for 6 s. One posted block
stayed for 0.6 s, and cost the download of its epoch, because part of an epoch cannot check holders.
