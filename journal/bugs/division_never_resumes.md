# A crowd's division ends when the fast holders do, and does not resume

- **Found by:** the [sweep](../sweep.md), whose worst seeds were 940035 and 940036; traced by a model.
- **How it showed:** in 940035, 22 joiners of 4 Gbit/s took 271 s from holders of 0.7 Mbit/s, against a limit of 30 s. In 940036, 9 joiners took 295 s against 63 s, or timed out.
- **Cause:** a joiner of 940035 measured 55 symbols a second in its first seconds, mostly from liars with unlimited uplinks that lie only later. The
  [division](../crowd-division.md) fell half an epoch behind that rate, and ended. The joiner then had to repay the deficit with five epochs of its own, at 4 to 10
  symbols a second from holders. In 940036, each joiner was connected to only 0 to 3 of the 8 others, which the introductions between dialable joiners have since changed.
- **Fix:** the deficit is cancelled once the node has verified fewer symbols a second in the 8 s or more since the division than during it. False partners gain nothing, since both
  rates count only verified symbols, and the first includes their stall.
- **Test:** `deficit_is_cancelled_only_if_the_division_was_faster_than_the_time_after_it`.
- **Result:** `--tick-ms 5 --max-address-count 512`, one run each: 940035 takes 166 s, and 940036 takes 203 s. Both figures include the introductions and
  [tied requests](../tied-requests.md). The introductions alone gave 239 s for 940036; the fix's own gain was not measured.
- **Still open:** those are 5.6 and 3.2 times the earlier limits. The honest uplinks of 940035 need about 150 s for one copy of history, so its limit rests on the liars' true bytes.
  In 940036 the holders are 87% busy, and the last 2% of an epoch's symbols take about 15 s while it keeps its memory. How many copies they now send was not counted.
