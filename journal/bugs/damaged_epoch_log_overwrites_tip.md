# An intact tip was overwritten

- **Found by:** a model that tested the operator's tools.
- **How it showed:** after one bit flipped in `headers/epochs` and one in an old segment, a start and a stop destroyed the headers
  and certificates of 20 confirmed blocks.
- **Cause:** without the epoch log, the open replays the segments, and stopped at the damaged one. The next sync kept a longer
  tip only if that file had been missing at the open.
- **Fix:** it keeps every longer tip that the open could not use, as `tip.1`.
- **Cost:** its blocks return only at the first start after the segment is restored. Until then they are reported as a lost tip.
- **Tests:** `intact_tip_survives_damage_to_the_epoch_log_and_to_a_segment`,
  `checks/regressions/damaged_epoch_log_overwrites_tip.py`.
