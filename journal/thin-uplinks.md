# Fast joiners among thin uplinks

## Problem

Three of the first six [sweep](sweep.md) seeds took 2.5 to 3.3 times their limit. They were traced, and so were eight slow seeds among the cheapest
of 950000 to 950199. Figures are simulated with `--tick-ms 5 --max-address-count 512`, one run each. An epoch that ends by elimination among
liars varies by about 10% with any change of the random sequence. `experiments/stampede-trials.patch` has the trials, as switches on 8d5486ef.

## Causes that were fixed

| Cause | Evidence | Change | Its own gain |
| --- | --- | --- | --- |
| The first four requests of a greedy connection stayed in the joiners' tier. | A holder of 940044 had 16 such connections, and in 12 s of a trace sent droplets only to them. | They become spare once a client that stores the epoch has queued more than a slice. | 940044: 185 to 124 s |
| The tail had a 64th of the memory limit, which is three bodies at 384 MiB. | 950080 took 52 s for 816 MB of history, and 32 s for the last 160 MB. | It also gets a quarter of the decode budget that no epoch takes. | 950080: 84.7 to 65.5 s. A tail of 240 MB alone: 52 to 12 s. |
| A round with few requests shrank the link's window to its minimum. | With memory for one epoch, 950055 spent 2 of each epoch's 13 s on growing it again. | Such a round scales its load to the highest rate. | 950055, with the tail's change and the next table's first row: 124 to 110 s. The tail had taken 10 s there. None on 950182 and 950028. |
| Two undialable joiners were never connected. | Those of 950148 shared no symbol. | A joiner [offers its uplink](standing-requests.md#joiners-find-each-other) too. | 950148: 158 to 121 s |

| Seed | Before, s | After, s | Limit after, s | Ratio before and after |
| --- | --- | --- | --- | --- |
| 940015 | 184 | 202 | 73 | 2.50, 2.78 |
| 940040 | 36.1 | 35.0 | 13.0 | 2.78, 2.69 |
| 940044 | 185 | 94 | 39 | 3.26, 2.41 |
| 950055 | 124 | 107 | 46 | 2.70, 2.34 |
| 950080 | 85 | 64 | 30 | 2.77, 2.11 |
| 950148 | 158 | 125 | 35 | 4.46, 3.53 |
| 950182 | 255 | 245 | 89 | 2.84, 2.76 |

"After" is a build between dadaf3b0 and 1c03bc4c, or for 950055 shortly before. The limit of 940044 fell because its greedy peers took less.
**The target of 1.8 is missed on all seven.** Trials also ran on the three measured seeds, and 940015 prompted the
[bound on probes](bugs/dripping_holders_rebuild.md#the-last-slow-seeds), so those three are no longer unseen.

## Trials that are not kept

| Trial | Result |
| --- | --- |
| Keeping a rebuild's connections during the tail | 950080: 65.5 to 63.7 s |
| Holding spare requests whenever another response is under way | 940044: 185 to 191 s. The guess that greedy peers used idle moments was wrong. |
| Eight times the share for history | 940015: 184 to 176 s, and the worst lag rises from 22 to 27 blocks |
| Also no reserved slot for new blocks beside a droplet | 166 s, lag 23, and a download of 1.09 instead of 1.05 |
| A peak rate that expires only when peers fall below 0.7 of their own estimates | 950028: 54 to 47 s, but 940015 207 s and 950182 291 s. Slow peers reach 0.5 to 0.9 on an idle link, so that does not tell them from a full one. |
| Replacing late droplets whenever the window has room | 950182: 255 to 272 s |
| Dividing droplets at twice the holders' rate, by the partners' service time | 940040: 36.1 to 37.2 s. A response within one round trip makes that rate arbitrarily high. |

## What remains

- **Slow holders relay.** A holder has 12 droplets of an epoch, so at least 86 must deliver, and the fast ones run out early. In 940015 the
  joiner then gets about 35 KB/s from each of 130 holders, which is half of their uplinks. The limit lets idle fast holders carry all new blocks.
- **The end of an epoch is serial.** The first epoch of 940015 had requested full rank after 75 s. It waited 17 s for the slowest droplets, and then 20 s for
  the solver's rounds against undetected liars. With 384 or 512 MiB, no later epoch can use the holders meanwhile: 950173 takes 4.5 times its limit.
- **A few joiners rarely divide the droplets.** That takes partners of eight times the holders' rate, counted as one symbol for each round trip. The
  limit assumes one copy from the holders. Six joiners with 384 MiB take 8.2 times that limit in 950137.
- **The window grows slowly where a droplet takes 4 s.** In 950028 it stayed at 290 of 400 usable holders for 14 s.
