# The fast path of a rebuild

## Problem

`fat-pipe.toml` should cost 0.9 CPU s/GB and run at 2 GB/s on 2 cores. Tag `baseline` (commit d449e94) took 2.75, 1.63
and 1.79 s/GB at 0.76, 1.14 and 1.06 GB/s, with peaks of 1.0 to 1.6 GiB. One earlier run peaked at 2.2 GiB with a limit
of 2 GiB.

**Outcome: memory is bounded and less than half. Speed did not measurably improve.**

"Idle" figures are from a fresh 32-core EPYC virtual machine, old and new alternately, in the order of the runs. The first
run on such a machine is the slowest. "Loaded" figures are from a shared one at load averages of 70 to 900.

## Changes, on the idle machine

| Step | Old, s/GB | New, s/GB | Old, GB/s | New, GB/s | New peak, MiB |
| --- | --- | --- | --- | --- | --- |
| 1. `vmsplice` from fresh slabs, and bounded run-ahead, against `baseline` | 2.75, 1.63, 1.79 | 1.49, 1.66, 1.82 | 0.76, 1.14, 1.06 | 1.09, 0.98, 0.96 | 838, 1,005, 748 |
| 2. Replace a slab at its reuse, and receive straight into it, against 1 | 2.00, 1.57, 1.42 | 1.40, 1.46, 1.44 | 0.96, 1.14, 1.28 | 1.10, 1.05, 1.07 | 732, 808, 876 |
| 3. Close a decoder before its slice's `fsync`, against `baseline`, after touching 48 GiB | 1.54, 1.68, 1.58 | 1.47, 1.44, 1.43 | 1.19, 1.14, 1.19 | 1.03, 1.06, 1.05 | 458, 434, 442 |
| 4. Copy into the slab on the decode thread, against 3 | 1.86, 1.53, 1.52 | 1.51, 1.64, 1.57 | 1.07, 1.04, 1.10 | 1.22, 1.08, 1.12 | 498, 530, 474 |

Other features entered the scheduler between the steps, so only figures within a row compare. The same design rose from
1.44 s/GB in row 3 to 1.53 in row 4. Step 4 is within the noise; it stays because the transport then needs no pool for
each request.

## The pipe

A C program filled 256 MiB and passed it to a 1 MiB pipe; two runs, loaded, CPU s/GB:

| Method | Fill | Output | Unmap |
| --- | --- | --- | --- |
| `writev` from reused pages | 0.04, 0.06 | 0.27, 0.31 | |
| `vmsplice` from fresh huge pages | 0.07, 0.10 | 0.01, 0.01 | 0.01, 0.01 |
| `vmsplice` from fresh 4 KiB pages | 0.73, 0.73 | 0.08, 0.09 | 0.21, 0.22 |
| The same with `MADV_POPULATE_WRITE` | 0.60, 0.58 | 0.09, 0.08 | 0.24, 0.19 |

So the node splices only if huge pages are enabled. A reader may keep spliced pages for any time, so a slab with a
spliced symbol is frozen: nothing is allocated from it again, and it is replaced by a new mapping. Each epoch has its own
slabs, or a later epoch would keep frozen ones alive. The output thread fell from 0.29 to 0.03 s/GB. Clearing the new
pages and the other threads took back at least half of that.

**Fresh pages are not cheap in a virtual machine.** With `/proc/self/pagemap`, a huge page that the program had used
before cost 0.04 s/GB, and one that it had not cost up to 2.4, probably because the host backs memory lazily. Unmapping
each epoch at its end touched 396 distinct huge pages for a working set of 192. Releasing 8 MiB just before their reuse
touched 130 for 128. The pool therefore keeps a frozen slab until it needs one.

## Run-ahead

The link window did not count droplets that wait for a decoder, so a slow decoder let requests fill the memory limit.
Peaks on the loaded machine with a 2 GiB limit, each line with those above it:

| Rule | Peak, MiB |
| --- | --- |
| None, with step 1's second pool | 2,150, 2,181, 1,809 |
| Open no epoch while 2 complete ones wait | 726, 1,585, 508 |
| Request nothing while 8 MiB wait for a decoder | 446, 442, 422 |

The cause of `baseline`'s 2.2 GiB peak was not isolated. The checker now fails any run that exceeds its limit.

## The fixed margin

With 48 MiB outside the decode budget, a node with a 96 MiB limit and four HTTP streams peaked at 93.7 to 97.8 MiB, and
exceeded the limit in 4 of 14 runs on starved cores. The margin is now 56 MiB, with which the same test peaked at 80.0 to
81.8 MiB in 14 runs; its budget then holds one whole epoch instead of two.

`memory-limit.md` has the causes of a later peak above the limit.

## Stalled peels

A decoder holds at most 8 payloads more than its epoch has symbols. Further ones, and the solver's sums, go to a mapped
scratch file. Mapped pages count as resident, and one dense XOR touches hundreds of buffers, so the file's slab counts
accesses and unmaps its pages every 8 MiB.

## Wrong guesses

- **The pipe is the bottleneck.** It was a fifth of the CPU time, but the I/O thread bounds the rate, at 0.8 s/GB. A loaded
  machine hid that: two runs of step 1 took only 0.93 and 0.92 s/GB there. Times by thread should have come first.
- **Lazily backed memory explains the idle machine's figure.** Touching 48 GiB before the runs left it at 1.44.
- **Waking halted virtual CPUs explains it.** An idle-priority busy loop on every core made it worse: 2.41, 2.02, 2.01.

## A profile of the final code

One run with the host at a load average of 77 gave 1.46 s/GB and 1.49 GB/s. `perf record -p` of the newcomer for 3.5 s:

| Work | Share of samples |
| --- | --- |
| Clearing fresh pages (`init_pages_in_batches`), 29 points of it on the decode threads | 34% |
| BLAKE3 | 11% |
| XOR | 8% |
| AES-GCM | 7% |
| Socket copy | 6% |
| Waking peers (`_raw_spin_unlock_irqrestore`) | 5% |
| Copy into the epoch's slab | 3% |

Without the page clearing the cost would be about 0.96 s/GB. So splicing trades the pipe's copy for fresh pages that
cost as much in this virtual machine. Reusing pages that the reader has consumed is the next thing to try.

## Not tried

- A second I/O thread, or decryption on the decode threads. At 1.5 s/GB two cores give at most 1.3 GB/s, so the cost must
  fall first.
- Several droplets for each wake-up of a peer; a lower mean degree.
- The cost of a newcomer on a slow link (`home-link.toml`) was not profiled.
- Parallel certificate checks: header sync meets its target without them.
