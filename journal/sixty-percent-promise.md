# The 60% promise

**Problem.** The promise rested on one greedy attack and on a model of the graph. Formats freeze at release, so the slice
mix and `min_saved_slices` had to be checked on the product's graph first. `experiments/durability` prints every number
here; `docs/durability.md` has the result. Bounds are for a chosen 40% loss over 55,000 epochs.

## Slice mix

| Plain + soliton + dense | Bound at 200 slices | Least slices for 1e-9 | Slices to peel, median of 101 |
| --- | --- | --- | --- |
| 1 + 11 + 0 | none | over 900 | 96 |
| 1 + 10 + 1 | none | 791 | 105 |
| **1 + 9 + 2** | 5e-18 | 187 | 116 |
| 1 + 8 + 3 | 2e-39 | 176 | 129 |
| 1 + 7 + 4 | 8e-52 | 174 | 146 |
| 1 + 6 + 5 | 2e-57 | 172 | 169 |

Two dense droplets are the fewest that hold at 200. A third saves 11 slices, and makes every rebuild need 13 more peers.
The mix and the default of 200 stay.

## Attacks

**Low-weight codewords.** The most slices found that together miss a set of symbols, over 32 graphs. Single symbols and
pairs are exhaustive; information sets are 100 orders a graph.

| Slices | Needed | One symbol | Two symbols | Information sets |
| --- | --- | --- | --- | --- |
| 140 | 84 | 55 | 56 | **88** |
| 150 | 90 | 56 | 59 | 88 |
| 170 | 102 | 63 | 65 | 88 |
| 200 | 120 | 71 | 74 | 89 |
| 300 | 180 | 98 | 102 | 98 |

So the promise is false at 140 slices, proved from 187, and open between. The search gains only 3 or 4 slices over the 85
that counting gives for free, so it says little about sets of middle weight, which no known method finds.

**Grinding** doubles as a test of the bound against the real generator. Of 100,000 last block ids, the graphs in which at
least 70, 74, 78 and 82 of 200 slices miss one symbol were 5,500, 413, 13 and 2. The bound's term predicts 5,647, 384, 19
and 0.7. A hundred times the work buys about 7 slices, and 120 are needed.

**Stopping sets** (60,000 swaps, 8 graphs; least, median and most unknown symbols): 778, 817, 865 at 200 slices; 0, 5, 98 at
250; at most 1 at 300. This search aims at early stalls; in larger networks the rarest symbols are the better target.

**Duplicate ids** were the surprise. 235 nodes with random ids have about 210 slices, but an adversary who spares the
duplicates leaves about 116, and in an unlucky draw 106.

- The first bound averaged over the draw together with the graph, and claimed that 451 nodes were needed. Rare draws with
  few ids dominated it, multiplied by 2¹⁰²⁴ sets. Capping each draw's bound at 1 before averaging gave 290.
- Between 220 and 290 nodes, an epoch saved at 200 slices has a bound of up to 7e-3. A threshold of 210 gives 1e-6, and 220
  gives 9e-11. The default stays 200, which holds for distinct ids; the manual names the range.
- Not built: counting duplicates when an epoch is saved. Liars who all take one id could then stop every node from pruning.
- With `slice_count` 256, 400 or 512, a network that has just reached 200 slices has a bound of 0.4 to 0.6, and with 256
  twice the nodes do not help. Such a genesis was accepted, and is now refused unless nodes never prune.

**Steered ids.** This came from writing down the assumption that ids are independent of the graph, and was not run. A node
announced its id and drew again, up to six times, when a peer claimed the same. About 23% of all ids miss any one symbol
of an old epoch. One liar who claims each other id that a newcomer shows moves it into that set with probability
1 − 0.77⁷ = 84%, in a network of any size. After enough churn, 60% of the nodes would miss that symbol. Even one redraw
gives 41%. Now the announced id is provisional, and the node draws once more, finally, when it stores its first slice. That
costs a second encoding of the epochs then open, and nodes that start together no longer avoid each other's ids.

## Scaling

With `min_saved_slices = 200k / 1024` the bound falls as `k` grows: 4e-15 at 801, 1e-36 at 2,048, 3e-68 at 4,096. With 200
slices at `k` = 1,280 there is none, so the existing refusal is needed.
