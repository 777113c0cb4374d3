# Decoding past a stalled peel

**Problem.** History must be rebuildable from any 60% of 200 slices while the other 40% lie. An adversary who
picks the 80 liars can always stall peeling: they withhold every droplet that would peel, and corrupt the rest,
which cannot be verified one at a time. Peeling alone rebuilt 0 of 20 epochs under either selection below.

**Method.** `experiments/stalled-peel` runs the real decoder on 1,024 symbols of 256 bytes:

```sh
cargo run --release -p cistern-stalled-peel --example stalled-peel -- combinations --seed-count 100
```

- *Selection.* `StoppingSet`: a local search for the honest set that peels least, which leaves hundreds of
  unknown symbols. `RarestSymbols`: all holders of the rarest symbols, which leaves about 20 that only dense
  droplets cover.
- *Hidden liars* serve every verifiable droplet correctly, and are recruited among the sources that the solver
  requests. "70 + 10" is 70 that withhold and 10 hidden, beside 120 honest.
- *Errors:* independent; identical (pairs cancel); of rank 8, 12, 16 or 32; one consistent false epoch whose
  difference has rank 1 or 1,024.

Every run asserts that no honest source is rejected, and that a rebuilt epoch has rejected every source that sent
a wrong byte. Neither assertion ever failed.

## Three methods

1. **Combinations** (`Decoder::solve`): eliminate on the graph, fetch only the droplets of the likeliest
   combinations, verify, and learn from failures.
2. **Syndromes**: download everything, and trust the droplets of parity checks that hold.
3. **Information sets**: download everything, and eliminate over the sources in random order, up to 200 times.
   It was told which sources withheld; without that it rebuilt 4 of 10 epochs of the 80 + 0 stopping set.

Epochs rebuilt, over all eight kinds of errors, and the largest download in epochs. Method 1 ran 100 seeds for each
kind and the others 9.

| Attack | Combinations | Download | Syndromes | Information sets | Download of both |
| --- | --- | --- | --- | --- | --- |
| no liars, 100 slices | 100/100 | 1.03 | 9/9 | 9/9 | 1.17 |
| no liars, 90 slices | 100/100 | 1.01 | 9/9 | 9/9 | 1.05 |
| stopping set, 80 + 0 | 800/800 | 1.00 | 40/72 | 72/72 | 2.16 |
| stopping set, 70 + 10 | 800/800 | 1.26 | 31/72 | 72/72 | 2.10 |
| stopping set, 65 + 15 | 800/800 | 1.30 | 32/72 | 72/72 | 2.16 |
| rarest symbols, 80 + 0 | 800/800 | 1.16 | 22/72 | 72/72 | 2.27 |
| rarest symbols, 70 + 10 | 800/800 | 1.13 | 26/72 | 72/72 | 2.28 |
| rarest symbols, 65 + 15 | 800/800 | 1.13 | 24/72 | 72/72 | 2.29 |

Syndromes fail against errors of low rank, which make wrong droplets satisfy checks. Information sets succeed,
but download twice the epoch and hashed up to 120 candidates per symbol, against 3 or 4 for combinations. (Downloading
everything also blunts this adversary, whose hidden liars are then the first sources in order.)

Combinations were chosen. They pay in round trips: a median of 3 to 15 fetches an epoch, and up to about 30,
against one. At full symbol size, an epoch from 90 slices takes 2.2 s of one core (`cargo bench -p cistern-code`).

## What each part gains

Independent errors, 20 seeds, a 20,000-step search, one part removed at a time from the version that still had the
path search:

| Removed | Stopping set, 80 + 0 | Stopping set, 70 + 10 | Rarest, 80 + 0 |
| --- | --- | --- | --- |
| nothing | 20, download ≤ 1.03 | 20, ≤ 1.11 | 20, ≤ 1.09 |
| belief propagation over failures | 20, ≤ 1.03 | **15** | **6** |
| parity checks | 20, ≤ 1.03 | **17** | 20, ≤ 1.15 |
| detection of withheld singletons | 20, ≤ **1.42**, up to 135 fetches | 20, ≤ 1.24 | not run |
| path search | 20, ≤ 1.00 | 20, ≤ 1.08 | 20, ≤ 1.09 |

## What failed, in order

1. **Shortest paths.** The first version found the shortest combinations with Dijkstra's algorithm over droplets
   of degree two, and kept elimination as a fallback. The ablation showed that elimination in order of degree does
   as well in half the time, so the path search was deleted.
2. **Learning from failures alone**, when the solver is not told who withheld (stopping set / rarest symbols, epochs
   of 20): belief propagation 16 / 20; keeping the shortest failures instead of the newest 13 / 20 (kept, since the
   worst time fell from 69 to 47 s and from 5.4 to 1.2 s); Gibbs sampling of a minimal hitting set 15 / 1, with noise 17 / 6,
   and with a higher prior 18 / 17; belief propagation plus a hard exclusion per failure 14 / 20. None finds 80 liars
   when the honest combinations are long. But no inference is needed: a source's slice id shows which of its droplets
   are singletons, and a liar must withhold those. The solver now checks that itself.
3. **"Few hidden liars remain, so short combinations suffice"** was wrong. It looked right until the adversary's search
   had a gradient (symbols peeled in the first 16 generations, not the final count). Then 70 withholders stalled the
   other 130 sources at 180 to 360 unknown symbols, where every untested combination had 80 to 180 droplets, and 10
   hidden liars spoiled all of them: 5 of 30 epochs failed.
4. **Parity checks fixed that, although they lose as a method of their own.** Over all droplets, errors of rank `r`
   defeat them once more than `r` droplets are wrong. But a basis of a few hundred droplets from likely sources holds
   only some of the wrong ones, and if at most `r`, the correct droplets stand out by how many checks they occur in. If
   `r` is small instead, a long combination verifies by chance. The two cover each other's gap.
5. **Rank 16**, between those two, still exhausted the search in 4 of 140 epochs (65 + 15), because it kept to the
   droplets that it had. Fetching 64 more after 16 failed batches gave 140 of 140 with a median download of 1.07. More
   noise in the order also gave 140, at 1.14. Smaller batches on top of the fetch changed nothing.

## Limits

This is evidence, not a proof: decoding a linear code with chosen errors is hard in general. The adversary here does not
tailor its errors to the solver's next combination, and the search's order is predictable from public data (only the
fingerprint keys are not). A better adversary can cause delay and an "unavailable" report, never a wrong symbol or a
wrong ban. Retained droplets are not bounded by the decoder: they reached about 600 in the failing searches.
The expected failure `liars_within_the_loss_bound_do_not_exhaust_the_search` has an adversary that exhausts the first searches.

## On running processes

With 100 honest nodes and 50 that withhold and collude (538 MB, 600 Mbit/s, a limit of 7.2 s), a newcomer was correct but
took 55 s, 76 s and over 80 s on three seeds, and 8 s of CPU in the first. The table above had counted only the solver's own
fetches. It hid that after each combination the ripple holds a few droplets, and that a node fetched each generation of
them only once it was verifiable, one round trip after another. Three waits added to that: up to 3 s at a stall while a
known withholder still offered a singleton, up to 3 s for each fetch that named a peer in backoff, and a later epoch
that could not solve until twice its size was free. These causes come from reading the code, and were fixed together.

Now the solver runs its own method on the graph to the end of the epoch, as if every combination verified, and asks for all
of it at once (`solve/lookahead.rs`). It keeps only droplets that raise the rank. The same three seeds took 9.8, 13.3 and
13.7 s, and the download ratio fell from 1.05 to 1.007, because withholders are no longer asked for what cannot be verified.
The host was saturated by other work in all runs.

| Scenario, seeds 1 to 3 (limit 7.2 s) | Seconds to ready | Download ratio |
| --- | --- | --- |
| `stopping-set.toml`: 120 + 80 | 10.0, 10.5, 12.0 | 1.007 |
| `stopping-set-hidden.toml`: 120 + 65 + 15 | 10.0, 10.9, 13.8 | 1.026 to 1.049 |

In the experiment, an epoch without lies now takes one fetch and a download of 1.00. With hidden liars it takes a median of 4
to 11 fetches, which are now all of its round trips after the stall.

**What failed.** Preferring retained droplets until a batch had been tested lost 7 of 576 epochs under the rarest symbols: once
all their combinations had failed, no batch was ever tested again. The preference now ends after the first batch is generated.

The slowest holder of up to 12 planned droplets then set the plan's time. [rebuild-liveness](rebuild-liveness.md) has the fix.
