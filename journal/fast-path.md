# The fast path of a rebuild

## Problem

`fat-pipe.toml` should cost 0.9 CPU s/GB and run at 2 GB/s on 2 cores. Commit `d449e94` took 2.75, 1.63
and 1.79 s/GB at 0.76, 1.14 and 1.06 GB/s, with peaks of 1.0 to 1.6 GiB. One earlier run peaked at 2.2 GiB with a limit
of 2 GiB.

**Outcome: both targets are missed.** A first round bounded memory and gained no speed. A [second](#second-round) cut the
cost on AMD Zen 3 from about 1.75 s/GB to between 1.2 and 1.5, where `d449e94` takes 1.58. The rate is no higher than
`d449e94`'s. On a loaded Zen 5 machine no gain could be resolved.

"Idle" figures are from a fresh 32-core EPYC virtual machine, old and new alternately, in the order of the runs. The first
run on such a machine is the slowest. "Loaded" figures are from a shared one at load averages of 70 to 900.

## Changes, on the idle machine

| Step | Old, s/GB | New, s/GB | Old, GB/s | New, GB/s | New peak, MiB |
| --- | --- | --- | --- | --- | --- |
| 1. `vmsplice` from fresh slabs, and bounded run-ahead, against `d449e94` | 2.75, 1.63, 1.79 | 1.49, 1.66, 1.82 | 0.76, 1.14, 1.06 | 1.09, 0.98, 0.96 | 838, 1,005, 748 |
| 2. Replace a slab at its reuse, and receive straight into it, against 1 | 2.00, 1.57, 1.42 | 1.40, 1.46, 1.44 | 0.96, 1.14, 1.28 | 1.10, 1.05, 1.07 | 732, 808, 876 |
| 3. Close a decoder before its slice's `fsync`, against `d449e94`, after touching 48 GiB | 1.54, 1.68, 1.58 | 1.47, 1.44, 1.43 | 1.19, 1.14, 1.19 | 1.03, 1.06, 1.05 | 458, 434, 442 |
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

The cause of `d449e94`'s 2.2 GiB peak was not isolated. The checker now fails any run that exceeds its limit.

## The fixed margin

With 48 MiB outside the decode budget, a node with a 96 MiB limit and four HTTP streams peaked at 93.7 to 97.8 MiB, and
exceeded the limit in 4 of 14 runs on starved cores. The margin is now 56 MiB, with which the same test peaked at 80.0 to
81.8 MiB in 14 runs; its budget then holds one whole epoch instead of two.

`memory-limit.md` has the causes of a later peak above the limit.

## Stalled peels

A decoder holds at most 8 payloads more than its epoch has symbols. Further ones go to a scratch file (`buffers.md`).

## Wrong guesses

- **The pipe is the bottleneck.** It was a fifth of the CPU time, but the I/O thread bounds the rate, at 0.8 s/GB. A loaded
  machine hid that: two runs of step 1 took only 0.93 and 0.92 s/GB there. Times by thread should have come first.
- **Lazily backed memory explains the idle machine's figure.** Touching 48 GiB before the runs left it at 1.44.
- **Waking halted virtual CPUs explains it.** An idle-priority busy loop on every core made it worse: 2.41, 2.02, 2.01.

## Second round

`experiments/profile_rebuild.py` gives CPU time by thread. The idle machines were all **AMD Zen 3** (AVX2,
no AVX-512), so their figures do not compare with those above. The loaded machine was Zen 5. Variants were switched by
environment variables in one binary; each row compares runs on one machine. Equal runs differed by up to 10%, so only the
first three gains are resolved.

| Change, on idle Zen 3 | Figure, s/GB | Without | With |
| --- | --- | --- | --- |
| Ciphertext buffer at a page boundary | I/O thread, kernel | 0.52, 0.50 | 0.26, 0.26, 0.27 |
| The same | whole newcomer | 1.75 | 1.41 |
| `ring`'s vector AES | I/O thread, user | 0.51, 0.63 | 0.38, 0.44 |
| Cached droplets served on the I/O thread | servers' I/O and `serve` threads | 2.08, 2.05 | 1.87, 1.81 |
| Yield to the runtime by time | servers' I/O thread | 1.73, 1.68 | 1.81, 1.53 |
| Requests batched by peer | I/O thread | 0.73, 0.68, 0.67 | 0.68, 0.62, 0.59 |
| Copy to the epoch inside the hash | decode threads | 0.80 | 0.82, 0.71 |
| Window floor of 4 MiB above 2 Gbit/s | whole newcomer | 1.32, 1.39 | 1.33, 1.33 |

- **Alignment.** The socket copy took 23% of all samples, and a user-space copy of the same bytes 3.4%. A large
  `Vec` starts 16 bytes into a page, and the kernel copies with `rep movsb`. Offsets 0 and 2,048 were both fast. Zen 5
  showed no difference.
- **Serving inline** gains only for sparse requests. A saturated server (`scenarios/serving.toml`) took 0.90 s/GB with it
  and 0.95 without, and fell from 1.43 to 1.14 GB/s, since one thread now does everything. It stays: that is still 9 Gbit/s.
- **Batching** first reached only 1.2 requests for each write, because a peer's measured latency is mostly the newcomer's
  own queue. With four latencies of queue and degrees up to 5 it reaches 1.6, and the mean degree rises from 2.68 to 2.75.
  The row above is for the first form.
- **The fused copy** removed a `memmove` of 4.8% of the samples on Zen 5, and the XOR grew by about 3.5 points.
- **The smaller window** showed only on loaded Zen 5, as a cap of 6 MiB: 1.61 and 1.61 GB/s against 1.00 and 1.20, with a
  download ratio of 1.011 against 1.016.

### Failures

| Tried, on idle Zen 3 | Result |
| --- | --- |
| Non-temporal stores from the decrypted record to the payload | 1.47 and 1.32 s/GB with, 1.39 without |
| Socket reads of 66 KB, to stay in L2 | 1.59 against 1.47 and 1.33 |
| `TCP_NOTSENT_LOWAT` of 600 KB; CUBIC instead of BBR | 1.49 and 1.53, against 1.47 and 1.32 |
| All XORs before the hash; prefetching 8 KiB ahead into L2 | 1.38 and 1.49; 1.42 and 1.46; against 1.33 twice |
| Prefetching 1 KiB ahead, or not at all | 1.20 and 1.34, one run each; not repeated |
| 2 MiB of window floor and of decode queue | 1.42 and 1.47 against 1.33 twice |
| BLAKE3's four G functions interleaved, or byte shuffles for its rotations | 0.27 s/GB in cache against 0.28; the `blake3` crate takes 0.23 |

**A wrong guess: clearing pages for `vmsplice` costs a third of the time.** By time, clearing was 70% of the samples in the
first 2 s and about 7% afterwards. The cost is the first touch of memory that the host has not backed, which any design pays
for its peak. The first run on a fresh idle machine pays it too: 1.72 and 1.75 s/GB, where later runs took 1.33 to 1.50. So
`vmsplice` stays, and no page is reused: an empty pipe does not prove that no reader holds it.

Open: on an idle machine, 2 runs fell to 0.74 and 0.94 GB/s with peaks of 1,385 and 1,120 MiB.
Timelines of local runs showed pauses of the disk, the consumer and the whole process, but no timeline was recorded for these runs.

### Slow links

A newcomer of `home-link.toml` took 8.1 s/GB on the loaded machine and 4.7 in a quieter minute, which is 24% and 14% of a
core. Its I/O thread has 70 to 80% of that, and is switched in 48,000 to 60,000 times a GB. The test network's shaper runs
on that thread and disables `SO_RCVLOWAT`, so this is an upper bound. No user-space function has over 5%.

With an unshaped newcomer and 300 peers of about 1 Mbit/s, each connection's 50 ms threshold timer woke the thread by
itself. All timers now expire together: 18,300 switches and 4.1 s/GB on the I/O thread, against 24,500 and 21,000 switches
and 5.0 and 5.8 s/GB (loaded machine, one run against two).

## Two series against `d449e94`

Each series alternated the two builds on its own idle Zen 3 machine. [The performance page](../docs/performance.md) has the
second. The first, with earlier code, omitted its first pair (`d449e94` 2.10 s/GB; Cistern 1.19 s/GB at 1.58 GB/s):

| First series | Cistern | `d449e94` |
| --- | --- | --- |
| `fat-pipe.toml`, CPU s/GB | 1.40 (1.27–1.46) | 1.58 (1.56–1.82) |
| Of that, I/O and decode threads | 0.56–0.65, 0.65–0.74 | 0.77–0.87, 0.46–0.60 |
| Steady GB/s | 1.22 (0.74–1.28) | 1.20 (1.04–1.21) |
| Time to ready, s | 4.43 (4.21–6.15) | 5.08 (4.64–5.51) |
| Peak memory, MiB | 442 (441–1,385) | 983 (820–1,485) |

libtorrent, on a separate machine, took 1.94 (1.91–1.94) s/GB at 0.91 GB/s. The unchanged `d449e94` took 1.88 s/GB in the
second series, so the machine moves a median by 19%, and the gain over `d449e94` is between 11% and 31%. The high peak
recurred in the second series: 2 of 6 runs reached 1,112 MiB, at 0.97 and 1.04 GB/s.

## Third round

`fat-pipe.toml` with 8.1 GB on an idle machine with AVX2, switched by environment variables in one binary; three runs each. **Both targets are
missed again, and the rate is not bound by the CPU.**

| Cores | Variant | CPU s/GB | Steady GB/s |
| --- | --- | --- | --- |
| 2 | With headroom for receive buffers | 2.14, 1.71, 1.71 | 1.22, 0.66, 0.65 |
| 2 | Without it, so with segments of 2 KiB | 1.94, 1.78, 1.95 | 0.43, 0.44, 0.40 |
| 2 | The `blake3` crate instead of our kernel | 1.72, 1.57, 1.78 | 0.71, 0.48, 0.53 |
| 8 | One I/O thread | 1.74, 1.63, 1.54 | 0.48, 0.41, 0.50 |
| 8 | Turns lent to three more | 1.79, 1.87, 1.89 | 0.47, 0.47, 0.47 |
| 8 | Those, and at most 3 MiB queued for each epoch's decoder, so that several decode at once | 2.08, 2.01, 2.13 | 0.47, 0.50, 0.53 |
| 8 | The same with three times the least window and 24 MiB of decode queue | 2.17, 2.01, 1.87 | 0.35, 0.36, 0.46 |
| 8 | That window and queue, without the bound for each epoch | 2.00, 1.87, 1.92 | 0.77, 1.29, 1.36 |

Of the samples, the hash has 19%, the XOR 15%, the cipher 10%, and the socket's copy, the copy to the payload and page clearing 5.5% each. Those
alone are 1.0 s/GB on that machine. Headroom takes the I/O thread's kernel time from 0.39 to 0.30 s/GB.

Lending a connection for one turn was chosen over a runtime for each shard, since it leaves one order of events and no second set of limits. It takes
the I/O thread from 0.80 to 0.52 s/GB, and the transport's benchmark then reached 2.9 to 4.2 GB/s. It costs 0.2 s/GB, and gained the rebuild nothing,
so it starts only at 800 MB/s, where the I/O thread is two thirds busy.

**What the newcomer waits for** was [found later](#fourth-round). It peaked at 1.1 to 1.7 GiB, so later epochs ran ahead of an earlier one. The simulator delivers a steady
1.92 GB/s in that scenario, before and after this release's changes, which points to the hosts: the disk after the set-up's writes, or the holders'
latency. On loaded cores, with data in memory, release 0.2.0 and this one were equal, and neither waited for TCP's probe timer.

On those cores, with 2 MB raw blocks in memory, a pipe from the store took 0.6 to 1.8 GB/s, `GET /v1/blocks` 1.0 to 2.1 times as long, and
`POST` 4 to 6 times. A rebuild into a file took 0.7 to 1.3 times as long as into a pipe (`experiments/measure_commands.py`). A POST spools its body, reads it
back, hashes and stores it, one step after the other. It also read and hashed all but its first 4 MiB twice, which was then removed, and not timed again.

## Fourth round

### The stalls come with the disk

`fat-pipe.toml` with 8.1 GB on 32 idle cores, the two commits alternately:

| Data on | Figure | 6f1e2f3 | 61f97855 |
| --- | --- | --- | --- |
| Disk | GB/s | 0.54, 0.88, 0.59 | 0.66, 0.71, 0.63 |
| tmpfs | GB/s | 1.23, 0.97, 1.28 | 1.24, 1.16, 1.29 |
| tmpfs | CPU s/GB | 1.55, 1.90, 1.54 | 1.56, 1.54, 1.44 |

So the third round's low rates were no regression, and its trials of threads and queues measured the disk. The set-up leaves 26 GB of the holders'
slices unsynced on the newcomer's disk, behind which each of its syncs is likely to wait. On tmpfs, rate times cost is 1.8 to 2.0 cores of 2.

To find the syncs that the output waits for, `strace -e inject=fsync,fdatasync:delay_enter=300000` delayed each sync of a newcomer by 300 ms, with 1 GB
in epochs of 32 MiB. Its first block came 14 s after its start, and **it waited for certificates**. Each response replaced its interval's file, with two
syncs under one lock, and the first request to each peer is a probe of 8 heights. Two or three intervals took 47 replacements. The guesses had been the
slices' syncs, which only stop a rebuild once 16 wait, and the sync of the headers, which is one for each batch.

The thread that has the lock now also stores what the waiting threads have verified. That gave 32 replacements and a first block after 9 s (one run each; the builds
also differ in other changes). The four certificate threads bound that gain. Delivering verified certificates before they are durable would take the syncs off the path, and was not built.

### One thread decodes an epoch

Decoding costs 0.65 to 0.75 s/GB on one thread. The bound of 8 MiB on waiting droplets was for all decoders, so the first epoch alone filled it, and no
later epoch got a request. That limits any number of cores to about 1.4 GB/s, the best rate of the third round. The bound is now for each epoch, and the total
is that times half the cores, at most four times. A host with under four cores keeps the old rule, since later epochs would only take the first one's time
and more memory.

On 32 idle cores with tmpfs, the two commits alternately:

| Figure | 61f97855 | 5f56f96c |
| --- | --- | --- |
| 2 cores, GB/s | 1.25, 1.35, 1.12 | 1.32, 1.24, 1.30 |
| 2 cores, CPU s/GB | 1.63, 1.38, 1.69 | 1.43, 1.57, 1.47 |
| 8 cores, GB/s | 1.52, 1.60, 1.39 | 2.56, 1.90, 2.31 |
| 8 cores, CPU s/GB | 1.58, 1.71, 1.75 | 1.80, 2.00, 1.78 |
| 8 cores, peak MiB | 632, 900, 681 | 1,042, 1,538, 1,286 |
| `experiments/measure_commands.py` with 2 GB on 4 cores: POST, GB/s | 0.39, 0.37, 0.37 | 0.50, 0.45, 0.52 |
| GET | 1.17, 1.03, 1.23 | 1.15, 1.23, 1.43 |
| The pipe from the store | 1.25, 1.22, 1.19 | 1.25, 1.31, 1.32 |
| A rebuild to a pipe | 0.40, 0.37, 0.38 | 0.47, 0.45, 0.51 |
| A rebuild to a file | 0.40, 0.40, 0.40 | 0.64, 0.53, 0.62 |

So parallel decoding stays: it gains half on 8 cores, for twice the memory. The targets of 2 and 3.2 GB/s and of 0.9 s/GB are still missed.

### POST

An upload now receives during each write of its spool file, and a group's bodies are written while the next group is read and hashed. With 1 GB of 2 MB
blocks on tmpfs, in a development build on four cores of a loaded machine, one run each:

| Overlap | POST, GB/s | Pipe from the store, GB/s |
| --- | --- | --- |
| None | 0.21, 0.22 | 0.83, 0.72 |
| Receiving and spooling | 0.31 | 0.65 |
| Hashing and storing | 0.25 | 0.83 |
| Both | 0.31 | 0.64 |

A POST still writes each byte to the page cache twice, and its verification starts only when its body has arrived. That is the price of a slow client
that holds neither memory nor the one thread that stores blocks.

The overlap takes 6 MiB, which the memory limit at first did not reserve. It now comes out of a decode budget that keeps 128 MiB, and a smaller node does not overlap.
A disk error of an overlapped write was also lost if the client then failed, and is now reported.

## Fifth round

`fat-pipe.toml` with 8.1 GB on tmpfs and 32 idle EPYC cores, at 2535594e. libtorrent ran after each rebuild, on the same machine and also on two cores.

| 2 cores | CPU s/GB | GB/s |
| --- | --- | --- |
| Cistern, under `perf` | 1.97, 1.48, 1.40 | 1.10, 1.32, 1.34 |
| libtorrent 2.1.1, unencrypted | 1.78, 1.70, 1.76 | 0.98, 1.06, 1.05 |

That is 0.84 of libtorrent's cost, where the target was half. The last run's profile, in s/GB: hash 0.29, XOR 0.24, cipher 0.15, `recv` 0.13, page faults 0.09, `send` 0.09,
the copy to the payload 0.09, protocol 0.05, output 0.03, and the rest 0.14. **The five steps of the roofline alone take 0.90 there,** so 0.9 s/GB and 2 GB/s on two cores need
another processor. The first run also paid 0.42 s/GB for memory that the host had not backed.

XOR runs at the rate at which one core reads memory. In a C loop on a loaded Xeon, cold 257 KiB sources cost 0.100, 0.083 and 0.078 s for each GB read with 1, 2 and 4 at once. The best
of five prefetch variants, 2 KiB ahead into L2, gave 0.084, 0.079 and 0.079. That is about 1% of a rebuild, so it was not built.

The threads that receive (`io_threads.rs`), switched in one binary, now that epochs are decoded in parallel:

| 8 cores | GB/s | CPU s/GB | Peak, MiB |
| --- | --- | --- | --- |
| With three | 2.25, 2.29, 2.31 | 1.93, 1.82, 1.76 | 1,140, 1,432, 1,062 |
| Without | 1.61, 1.70, 1.60 | 1.47, 1.33, 1.45 | 772, 599, 720 |

They stay: 42% more rate for 26% more CPU time, and only above 800 MB/s. Without them the I/O thread bounds the rate. With them 4.2 of 8 cores are busy, and what
bounds the rate then was not isolated; 3.2 GB/s is missed.

`experiments/measure_commands.py` with 2 GB of 2 MB blocks on tmpfs, all on three loaded Xeon cores, at d3d2d587:

| Path | GB/s | Median time over the pipe's |
| --- | --- | --- |
| The store to a pipe | 1.12, 1.39, 1.17 | |
| `GET /v1/blocks` | 1.19, 1.22, 1.22 | 0.96 |
| The library's stream | 1.26, 1.52, 1.35 | 0.86 |
| A rebuild to a pipe | 0.33, 0.30, 0.36 | |
| A rebuild to a file | 0.29, 0.44, 0.43 | 0.77 |
| `import` from a pipe | 0.56, 1.02, 1.07 | |
| POST, in requests of 32 MiB | 0.30, 0.35, 0.37 | 2.9 |

A profile of those POSTs at e62723f2, on overloaded cores, has 28% in writes to the page cache, 19% in reads from it, 14% in the hash and 13% in `recv`. Each byte is written twice, to the
spool and to the store, and read back for its verification and for the slice. The encoding of slices is 19% of the total, which the pipe out of the store does not do.

## Not tried

- Run to completion, in which each of two threads reads, decrypts and decodes its own droplets. It would save the hand-over
  (about 0.15 s/GB on Zen 3) and balance the cores, but needs decoders and connections that threads share.
- A lower mean degree, which needs more peers.
- Serving from mapped files, which would save the read's copy (0.13 s/GB), and would turn a disk error into SIGBUS.
