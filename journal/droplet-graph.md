# Droplet graph

**Problem.** Every node must derive the same neighbors from a droplet id, on every platform and in every future
version, and a rebuild expands thousands of droplets per epoch (130 ms of work in all at 2 GB/s).

**Generator.** Time to produce the random words for 300 slices, one run on one core of a shared EPYC:

| Generator | Time |
| --- | --- |
| keyed BLAKE3 output, per droplet | 0.51 ms |
| SplitMix64, seeded per droplet from one BLAKE3 key per epoch | 0.04 ms |

SplitMix64 was chosen. The graph is public, so nothing needs a cryptographic generator. It must not be linear
over GF(2), or dense droplets would span only as many dimensions as it has state bits; SplitMix64 multiplies. A
library's distributions were ruled out because their output may change between versions, and floating point
because `ln` differs between platforms. The fixed-point weights are within 0.1% of the real ones.

The generator matters less than expected: expanding 300 slices takes 1.0 ms, and building the peel graph and
planning 2.0 ms more. Dense droplets are 90% of the edges, so a scheduler saves most by leaving them out until a
peel stalls.

**Plain copies.** Slot 0 is `(slice + rotation) mod k`, not a random symbol. Distinct slices then hold distinct
copies, and 1,024 slices hold all of them. Peeling completes after 114 honest peers at the median and 126 at
p99 (100 orders of one epoch), which is about what a random symbol gave in the design's model (115 and 123).

**Repair droplets** carry their anchor symbol and degree class in the slot number, so a minter covers a chosen
symbol without searching for an id, and peers need only the id.

**Against the textbook collector** (`cargo run --release -p cistern-textbook-collector --example textbook-collector`; 32 MiB epoch, whose
proofs and padding are 3.2%; 100 trials; p50 / p99):

| Collector | Liars | Downloaded / body bytes | Peers met |
| --- | --- | --- | --- |
| textbook | none | 1.379 / 1.524 | 114 / 126 |
| planned | none | 1.032 / 1.032 | 114 / 126 |
| textbook | a third | 2.068 / 2.298 | 171 / 190 |
| planned | a third | 1.090 / 1.109 | 171 / 190 |

Both use Cistern's slices. That is hard on the textbook collector, which downloads two dense droplets per peer
that peeling seldom uses. The planned fetch wastes one droplet per liar here because it starts afresh; a node
pays that once per liar, not once per epoch.
