# An epoch is sealed during a join

## Problem

In the simulated quarter of the stampede, an undialable returning node downloaded 1.32 times what it lacked. On [500 machines](stampede-time.md), 89 joiners pruned
an epoch that they had not delivered.

The first guess was that a decoder ignores the raw bodies on disk. It did not: `OpenDecoder` has always turned them into symbols. The losses came after that:

1. At the seal no peer has the whole epoch, so every joiner opened a decoder, and never left it. Its incomplete bodies were discarded, and it needed 125 holders
   for what any one peer had.
2. That peel stalled, so the joiner fetched bodies too. The open decoder never saw them.
3. A joiner whose decoder won then fetched the epoch raw, because it was unsaved.

## Design

| Question | Choice | Rejected |
| --- | --- | --- |
| Source after the seal | The deferred raw fetch of the [window](raw-window.md), with its vote. Peers that have the older bodies and no slice yet vote too. | Serving symbols from raw bodies, by reasoning: it needs no vote, but hashes 2 MB for each 256 KB, takes a decoder's memory, and loses the incomplete bodies. |
| Which epochs | Those of which peers supplied bodies before the seal. | Every partly raw one. It was built first, and failed `false_raw_offers_do_not_keep_a_returning_node_from_droplets`: liars answer first, and the slowest returning node took 27 to 32 s against 7 to 9. |
| Liars that drip | A former tail must gain bodies at a quarter of the chain's rate. | The deadline of 5 s for other raw epochs, which no stampede meets. |
| Bodies beside a decoder | `Job::AddRawSymbols`. Its symbols do not end the peel's stall. | Counting them as progress, by reasoning: each body would stop the raw fetch for 2 s. |
| Finished epochs | They are the last claim on the decode budget while peers request symbols. | Keeping every one, by reasoning: a lone joiner would touch more memory for nobody. |

## Results

One simulated run each, so differences under 10% in a p99 are noise. Times are those of the slowest group.

| Scenario | Change | p99 before | After | Worst median `download_ratio` before | After |
| --- | --- | --- | --- | --- | --- |
| `crates/sim/tests/seal.rs`, 22 nodes | Raw after the seal, and late bodies as symbols | 47 s | 25 s | 1.49 | 1.05 |
| A copy of the stampede with 150 nodes, an eighth of the bytes and no liar | The same | 400 s | 336 s | 1.18 | 1.05 |
| A copy with 189 nodes, four times as fast | The same | 158 s | 75 s | 1.55 | 1.15 |
| A copy with 377 nodes, four times as fast | The same | 119 s | 79 s | 1.51 | 1.15 |
| The copy with 189 nodes, on a later commit | Finished epochs serve; [changes to raw](bugs/backlog_of_whole_epochs.md) | 108 s | 96 s | 1.15 | 1.14 |

The two changes of a row were not measured apart. In the first four rows no joiner needed a droplet of the new epoch, so the gain is that of the raw fetch. In the last row the
medians did not move, and the gain is within the noise. The last two copies ran with a fix of the peers' dialability that their baselines lack.

On processes, one run each, with every output exact:

| Scenario | Before | After |
| --- | --- | --- |
| 16 holders of 3 Mbit/s; 4 newcomers; a seal at 10 s | 39 s; ratio 1.09 | 27 s; 1.01 |
| 130 holders that prune at once; 2 newcomers of 3 Mbit/s | Not run | 85 and 99 s; 1.09 and 1.23. The simulator gives 89 s and 1.10, against 103 s and 1.28 before. |

The second found [a body that outlives the prune](bugs/late_body_after_prune.md). A run of 130 holders with a block each second filled its four cores, and gave no usable times.

## What remains

- When the holders prune, the requested bodies still arrive while droplets replace them. That costs up to the link's window, 5 MB in the last scenario.
- Incomplete bodies are discarded then, since only whole bodies become symbols.
- Liars that are most of a joiner's drawn holders can slow a former tail to a quarter of the chain's rate.
