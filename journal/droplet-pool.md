# A crowd pools its droplets

## Problem

In `scenarios/simulated/crowd.toml`, 20 fast joiners took 57.7 s from 150 holders of about 1 Mbit/s, against a limit of 15.8 s. The holders sent
3.8 copies of history. A joiner may serve only verified bytes, and without a manifest those are decoded symbols, so the crowd must
[peel together](crowd-division.md). A peel needs 125 of the 154 slices, and thus holders of 0.35 Mbit/s. Elimination needs any 1,024 droplets.

Traces of single holders and joiners showed where the time went. The first guess, that holders start 20 copies at once, was out of date.

| Time | Cause |
| --- | --- |
| The first 10 to 12 s | Every joiner asked every holder for slot 0, and a slow holder sent that one droplet six times in a row. The division waited for the holders' load, which a peer that has not subscribed learns up to 10 s later. |
| Throughout | A fifth of the joiners had stalled in their first second, with few holders, and run the solver. They kept fetching its plan, which ignores the division: 450 requests each, where their partners had 20. |
| The last 6 s | Two joiners finished and closed their decoders, and the others fetched the last symbols from the slowest holders. |

## Options

Simulated with `--tick-ms 5 --max-address-count 512`, on the scenario's seed. Each row adds to the one above; the slowest joiner.

| Change | Without manifests | With manifests |
| --- | --- | --- |
| None | 57.7 s, ratio 1.22 | The same design |
| The division starts when requests queue at most holders; a partner takes over a queued request; new symbols are offered to all partners; the last epoch stays open for 5 s | 47.3 s, 1.17 | |
| The pool: a random droplet from every holder, replaced when a partner supplies it | | 30.3 s, 1.40 |
| Partners announce what is arriving, and the solver gets no offers | | 26.8 s, 1.10 |
| A joiner drops a solver's plan from before the division | 54.9 s, 1.07 | 23.8 s, 1.08 |
| Dividing by slice, not by droplet; the same with 8 open neighbors: rejected, since 16 joiners on 24 holders took 17 s instead of 11 | 48.0 s; 44.5 s | |
| A crowd whose partners have 32 times the holders' rate requests unverifiable droplets from unproven holders, with up to 4 open neighbors: **chosen** | 42.2 s, 1.04 | 24.6 s, 1.07 |

Dropping the solver's plan first made the division slower: those joiners had kept the holders busy, which were then 26% used. Under a division a
holder sends its one verifiable droplet to a partner, so it stayed on probation for everybody else, and was asked for nothing more.

Three of these changes first applied to every stampede, and raised its download. Takeovers of queued requests gained nothing on home uplinks
(`stampede-small`: 41.0 s and 1.084, against 39.8 s and 1.073), so only the first three partners get one. Offers to all partners and the deeper
requests took the small network of `false_symbols_and_false_offers_harm_no_honest_node` from 1.17 to 1.21, so they need the 32 times.

- **No owners.** The rough trial divided the holders by a hash of the joiners' keys, and took 22 s with an oracle's knowledge of the partners. A
  false partner then owns holders and fetches nothing, which the division bounds with a deficit, a repayment and a timeout. The pool needs none
  of that, since every joiner keeps a request at every holder.
- **Arrivals.** A holder starts its next response as the last one arrives, so a cancellation comes too late for it. One response in seven
  repeated the previous one. An announced arrival only moves a request to another droplet of the same holder.
- **The solver** asked for 574 further droplets from a joiner whose retained ones had full rank, because it prefers a plan that peels.
- **No second copy.** A forwarded droplet is read from the decoder, which retains it unchanged until it can peel it. After that its symbol is offered.

The cost is an elimination for each pooled epoch, about 2.7 s of one core at the default size, which the simulator does not charge.

## As built

An epoch is pooled when a [division](crowd-division.md) would start, the node holds its manifest, it fits in memory, and holders with capability
bit 15 could complete it. The pool ends for good when the solver runs, the epoch misses its deadline on progress, the manifest is refuted, the
division ends beside a holder that the pool cannot use, or the headers reject a droplet that the manifest has verified. The epoch then continues as any other, so no output depends on a manifest.

| A response | From its holder | Forwarded |
| --- | --- | --- |
| contradicts the hashes that come with it | Banned | Banned |
| differs from the validators' manifest | Left out of the pool | Dropped, since its own manifest may be a false one of the keys |
| differs from the keys' manifest | Left out of the pool. A drop would let a false manifest cut the node off from every honest holder. | Dropped |
| matches the manifest, and the headers reject it | As any false droplet | Not blamed. The rebuilt epoch is compared with the manifest, which disables a false key. |

A forwarded droplet has its own request, so release 0.2.0 never receives one, and it never counts as a sample of what its sender stores.

## A mismatch bans nobody

A review by another model traced two bans of honest holders. A decoder keeps its manifest after the store has replaced a false one of the keys, and a
recorded mismatch outlived the manifest that caused it. A holder whose hashes differ from the manifest now only leaves the pool. A droplet that contradicts
its own hashes still earns a ban. `stalls/pool.rs` tests that.

The review's other two findings were real too:

- **A joiner forwarded an unverified copy.** It recorded which sender's droplet the manifest had verified, but the decoder could retain an earlier, different
  copy from that sender. The response then contradicted its own hashes, which earns a ban. That needs no false manifest. A `ProvenDroplet` can now be
  constructed only from a payload that has its listed hash, which costs one more hash for each forwarded droplet.
- **A slow pool asked no holder of 0.2.0,** since any verified droplet kept it alive. Beside such a holder it now ends with the division, whose
  deficit already bounds slow partners to about a minute. Asking those holders within the pool was rejected by argument: any liar could then put unverified
  droplets into every elimination.

## New keys of a mismatching holder

Without a ban, the address of such a holder had no record, and each of its new keys got a request. A joiner of `crowd-manifests-liars` took 71 false droplets from 38
poisoners. Unproven peers at that IP address now stay out of the epoch's pool. False bytes fell from 18.6 to 11.8 MB, and the download ratio from 1.117 to 1.094 at the median and
from 1.160 to 1.116 at worst. **The worst joiner still misses 1.1.** One droplet from each poisoner is 3.7% of this history of one epoch, and control messages and framing are 1.8%.

## The end of a division

A division ended after 1 s without a symbol in the last eighth, although the partners' droplets take several seconds. All joiners then queued at the same
slow holders. After an unrelated change, `crowd` took 61.2 s that way, where ten other seeds took 32 to 46. With a wait of two typical latencies it took 44.2 s, and
three other seeds did not change. No test has this case, since any change of the random sequence moves it to another seed.

## On processes

`crowd-manifests-liars` with a quarter of each size and uplink ran once at 6c708d48, as 251 processes on four overloaded cores. All 20 joiners pooled, all output was right, and no honest
node was banned. The slowest took 82 s and downloaded 1.37 times. That time is the CPU's; the holders alone would need 327 s.
