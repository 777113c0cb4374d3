# The slice join

**Problem.** A join should move one slice and little else: 3.3 MB in `scenarios/slice-join.toml`. A rebuild's habits
would exceed that budget of 25% alone: 400 handshakes, and address lists of 512 records from each seed.

## Traffic

The joiner keeps its 10 ordinary connections, requests 32 addresses at a time, and asks for holders 8 at a time. These
limits were built together and not measured separately.

| Run, real processes | Ready | `download_ratio` p50, max | `ready_s` p50, max |
| --- | --- | --- | --- |
| `slice-join.toml`, 2,420 processes, host saturated | 20 of 20 | 1.050, 1.100 | 7.8, 11.4 |
| 290 processes, `slice_count` 200, 2 epochs | 10 of 10 | 1.040, 1.043 | 2.2, 2.9 |

Each is one run. A later run of `slice-join.toml` gave 1.052 and 1.097, with 20 of 20 ready. The manifests are 2% of the first ratio. Time to ready on such small slices is round trips and host
load, and says nothing about 164 GB.

In `slice-join-eclipse.toml` every peer corrupts half of its droplets. The 8 joiners made 1,317 bans and stored nothing.

`slice-join-live.toml` has 1 MB blocks every 500 ms, and on real processes no joiner became ready. The host's load average was in
the hundreds. In a second run the 200 stored nodes also fell behind the tip with no joiner present, although all got the
three manifests. With the host 31% busy, the unchanged scenario had 5 of 5 joiners ready within 0.3 s (one run).

Its `download_ratio` was then 0.19, because the report took the three live epochs for tail. With the right demand the
simulator's median is between 1 and 1.25. Three more runs on processes had 3 to 5 cores for the 200 stored nodes, which
fell behind the tip. One had no joiner ready. The others had all five, at a median ratio of 2.28 and 1.45, and 22.7 for
the worst joiner: an epoch whose manifest or holder is late is fetched whole.

## When to redraw the id

Redrawing avoids a rebuild, which costs 85 joins. But a joiner that always redraws never mints, so a small network
loses distinct slices with each departure. A birth-death model of 300 nodes and 1,024 ids (calculated, not run) gives:

| Redraws before minting | Distinct slices | Share of joins that rebuild, if a fraction q of ids has no holder |
| --- | --- | --- |
| 0 | 260 | q |
| **1** | about 240 | q² |
| 2 | about 220 | q³ |

One redraw keeps a margin above the 200 that durability needs, and where ids have 40 holders q² is negligible.

Two ways to steer joiners had to be closed:

- A full rebuild redraws when a peer claims its id. A liar could thus keep every joiner from an id, so a slice join
  ignores claims.
- Made-up holders of an id could crowd out the true ones until the search gave up. A search that ends at its time limit
  therefore keeps the id; only one that ran out of claimants redraws.

A test then showed that the second id still depended on a liar's messages, through the position in a shared random
stream. That was not predictable, but the draw now has its own stream.

Liars cannot steer this choice for an id with an honest holder that an honest peer knows. Each draw is uniform and
ignores all claims. Dials are shared among the peers that reported claimants, and if claimants are too many to try, the
node keeps its id and rebuilds. For an id with no honest holder, a liar can only serve true droplets, which gives that
id an honest holder.

## A mistake

The first version closed a copy when its last holder left. After each ban that would discard verified droplets, and the
jobs still in flight would fail as local faults. A copy now stays open unless another epoch needs its memory.

## As built: what a slice join does not verify

It never sees the bodies. It tests a sample of its droplets against the headers if [manifest keys](../docs/manifests.md#what-the-keys-are-trusted-for)
signed them, and trusts the validators' computation, as the [threat model](../docs/threat-model.md) does. If a quorum
signs a false manifest anyway, a joiner stores false droplets and gets banned, but never outputs a false block.

The status's `history_verification` is then `manifests`, for `copied_epoch_count` epochs whose manifest is held. It is `bodies` once every body
is checked, which `--join rebuild` and `--verify-history` do, and otherwise `incomplete`, as it is while [certificates](../docs/certificates.md) are missing.

## As built: verifying history afterwards

```sh
cistern node --config cistern.toml --verify-history 10Mbit/s
```

Once it is ready, the node rebuilds each copied epoch, checks every body against its header, compares its slice with a key's manifest,
and verifies the [copied certificates](bundle-roots.md#as-built-signed-roots). It stays ready meanwhile, and a restart resumes the work.
`copied_epoch_count` and `copied_certificate_count` fall to 0.

The rate is a mean over epochs, in bytes of history: 14 TB take 130 days at 10 Mbit/s. Each epoch arrives as fast as the link and
`--download-limit` allow. One that gains nothing for 30 s is retried after the others.
