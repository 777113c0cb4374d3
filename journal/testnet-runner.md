# The testnet runner: history and the output check

All figures are from a 32-core EPYC virtual machine that other builds and tests shared, so they are noisy.

## Timestamps of history

A droplet's neighbors depend on the id of its epoch's last block, and so on every timestamp before it. Timestamps
must therefore be fixed before encoding, but the tip must be fresh when the run starts, and the time in between is
unknown: the same `fat-pipe.toml` setup took 19.6 s once and 4.3 s later.

Estimating the setup time was rejected without a trial: too short an estimate makes every node stale, and too long
an estimate puts blocks in the future. The ledger allows any gap between two timestamps, so history is dated from
2001 and the first live block jumps to the present. History then depends on the seed alone, which also lets several
machines generate the same one.

The slow setup was profiled. The largest item, 31% of all samples of that run, was the kernel allocating pages
(`post_alloc_hook`); the run writes 16 GB of slices to the page cache. Hashing was 6%, and dense encoding 6%.

## Reading a joiner's output

The checker must not be what limits a newcomer. Bodies are windows of a 32 KiB pool XORed with a key per page:
`cargo bench -p cistern-testnet --bench checker` generates 34 GB/s and checks 10.7 GB/s from memory. Through a pipe it
checked only 1.9 GB/s, and a profile of `fat-pipe.toml` showed the checker's thread in `mutex_spin_on_owner`: Linux
copies into and out of a pipe under one lock, so the two copies take turns.

The alternative is to `splice` the pages to a private pipe, which holds the lock only to move references, and to copy
from there. One thread wrote 1 GB to a 1 MiB pipe and another read it; six alternating runs, on two pinned cores:

| Reader | GB/s | Writer's CPU s/GB |
| --- | --- | --- |
| `read` and discard | 1.20 to 1.80 | 0.38 to 0.55 |
| `read` and check | 1.03 to 1.81 | 0.38 to 0.57 |
| `splice`, `read` and check | 1.89 to 2.74 | 0.28 to 0.40 |

A first trial, unpinned and at a load average of 520, showed no difference (1.7 to 2.5 GB/s for all three) and nearly
ended the idea.

The runner splices when a run has at most 32 outputs. The writer's own `write` now takes most of the time, so 3 GB/s
through a pipe was not reached and needs a cheaper write in the node. A node that used `vmsplice` could not take an
empty pipe as proof that its pages are free, since the relay still references them.
