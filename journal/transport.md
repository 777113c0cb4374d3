# Transport

## Problem

A rebuild may cost 0.9 CPU s/GB, of which receiving gets about 0.3, from about 270 connections with 257 KiB payloads.
An idle node must stay small, since a test network runs thousands on one machine. No peer may grow a queue.

The floor for receiving is one kernel copy and one AES-GCM pass. In profiles of the final code those two cost about
the same, and together about half of the receiving thread. Page faults of the warmup and TCP's own work are the rest.

All figures are from one shared 32-core EPYC virtual machine with AVX-512, at load averages from 8 to over 200. The same
binary moved by up to 75% between runs, so a difference under about 15% is not resolved.

## Crypto provider

AES-128-GCM on 16 KiB records, in CPU s/GB, medians of 5. "Cold" is a 512 MiB destination.

| | ring 0.17 | aws-lc-rs 1.20 |
| --- | --- | --- |
| In place, in cache | 0.181 | 0.096 |
| In place, then a copy to cold memory | 0.224 | 0.144 |
| Straight into cold memory | no such call | 0.116 |
| First random number | 2 µs | 43 ms; 58 µs without jitter entropy |

aws-lc-rs saves 0.11 s/GB, a third of the budget. Its jitter entropy source would have cost each process 43 ms at its
first handshake, so `.cargo/config.toml` turns it off. A project that embeds the node does not inherit that setting, and
pays the 43 ms once unless it sets the same variable. A clean build of both providers took 30 s, with no CMake.
AWS-LC's C library also builds with `aarch64-linux-gnu-gcc`; the Rust side was not built for that target.

**Later: two providers.** AWS-LC uses vector AES only together with AVX-512. On AMD Zen 3, which has it with AVX2, its
decryption was the largest item of a rebuild. `ring` has that code, but on Zen 5 it takes 0.183 s/GB against AWS-LC's
0.091. The record layer therefore takes `ring` on CPUs with vector AES and no AVX-512 (`journal/fast-path.md` has the gain).

## Record layer

`cargo bench -p cistern-node --bench transport` and `experiments/buffered-tls` run the same workload: 270 loopback
connections from 3 server threads, one request outstanding on each, 5 GB into 512 MiB of pooled buffers. The variants
ran alternately, 5 times each. Each row below "final" undoes one choice. Figures are CPU s/GB, median (range).

| Variant | Receive | Serve |
| --- | --- | --- |
| tokio-rustls, one task per connection | 0.48 (0.43–0.53) | 0.63 (0.51–0.70) |
| The same with a 128 KiB read buffer per connection | 0.54 (0.42–0.57) | 0.56 (0.51–0.64) |
| **Final** | **0.30 (0.26–0.31)** | **0.45 (0.37–0.46)** |
| Decrypt to a scratch record, then copy | 0.29 (0.25–0.34) | 0.40 (0.38–0.47) |
| Parts of 64 KiB instead of up to 288 KiB | 0.37 (0.26–0.45) | 0.53 (0.52–0.62) |
| Reads of one record instead of 304 KiB | 1.02 (0.88–1.12) | 0.73 (0.66–0.79) |
| No `SO_RCVLOWAT` | 0.27 (0.25–0.43) | 0.46 (0.35–0.55) |

With all threads on one core, the medians for receiving were 0.49, 0.49, 0.33, 0.28, 0.32, 0.95 and 0.30.

The final design lets rustls run the handshake and then takes its traffic keys. The node's record layer is about 150
lines, and is tested against rustls's own in both directions. All connections share one ciphertext buffer, so an idle
connection holds none. Large reads and writes are the largest gain. The read buffers of the second row would take 34 MiB
for 270 connections, and gained nothing measurable. Only the sum of the record layer and the single
task is known against the baseline.

**A wrong guess:** decrypting straight into the payload should save 0.03 s/GB by the provider table. The benchmark does
not show it, and neither did four pairs of profiles taken at the same time: cipher plus libc copies took 3,301, 3,033,
2,957 and 2,780 samples with it, and 2,892, 2,711, 3,054 and 2,746 without. The cipher slows down by what the copy
saved, so on a loaded machine the cost is the cache misses and not the copy.
A whole rebuild later gave the same result, and `ring` decrypts only in place, so the path was removed.

The one-record row is worse than tokio-rustls, which also reads little at a time. It is not a pure comparison: each of
its reads also sets `SO_RCVLOWAT`'s timer and ends the connection's turn.

## One wake-up per payload

Over loopback a payload arrives in one piece, which hides what a network does. With one server thread that writes
16 KiB at a time (benchmark arguments `270 263168 1 16384`), the receiver wakes for nearly every piece:

| | Receive, CPU s/GB |
| --- | --- |
| Wake on any byte | 1.29 (1.18–1.50) |
| `SO_RCVLOWAT` set to the rest of the payload | 0.62 (0.61–0.74) |

Two earlier pairs gave 1.33 and 0.97 against 0.49 and 0.35. With three servers and 4 KiB pieces the receiver is busy
enough to batch by itself, and the gain is smaller: 0.79 and 0.90 against 0.59 and 0.69.
A 50 ms timer lowers the threshold again, so progress reports and
control frames from a slow or stalled peer wait at most that long. A stream that a hook has wrapped does not get the
threshold, so shaped nodes of a test network pay more than a real node does.

Small payloads stay expensive: one run with 33 KiB payloads cost 0.85 s/GB to receive, since each takes a request, a
write and a read.

## One task instead of one per connection

With a task per connection, events cross a channel, and a flood of 7-byte frames becomes about 44,000 events per read,
held by every flooding connection at once. The driver instead polls the woken connections in turn and handles each batch
before it reads more, so there is no inbound queue to bound. This was chosen by that argument. Its CPU effect was not
measured apart from the record layer.

## The record layer again, and ChaCha20

With the limits on socket buffers, three alternating runs on three loaded Zen 5 cores gave these CPU s/GB:

| | Receive | Serve |
| --- | --- | --- |
| tokio-rustls, with the kernel's own buffers | 0.69, 0.76, 0.56 | 0.49, 0.55, 0.42 |
| Ours | 0.46, 0.46, 0.51 | 0.75, 0.85, 0.92 |
| Ours, when the benchmark reserved no memory for its responses | 0.88, 0.89, 0.81 | 1.25, 1.19, 1.14 |

The gain of 0.23 s/GB is 13% of a rebuild, so the layer stays. Serving costs more than the library's, probably because `TCP_NOTSENT_LOWAT`
splits a droplet into several writes; that was not isolated. The last row shows what a window smaller than the response costs.

A side without AES instructions offers ChaCha20 first, and as a server ignores the client's order. With those instructions masked by
`OPENSSL_ia32cap`, `fat-pipe` took 2.01 (1.92–2.12) CPU s/GB on an idle machine, against 1.71 with them. AES in software had taken 8.7 in an earlier
series. The mask leaves AVX2, so a Raspberry Pi gains less; none was measured. Such a node exchanges blocks with release 0.2.0, whichever dials
(`checks/regressions/cipher_beside_released_nodes.py`).

Five alternating runs at d3d2d587, on three loaded Xeon cores with AVX-512:

| | Receive | Serve |
| --- | --- | --- |
| Ours | 0.49 (0.48–0.52) | 0.54 (0.52–0.60) |
| tokio-rustls | 0.56 (0.53–0.59) | 0.41 (0.38–0.45) |
| The same with 128 KiB read buffers | 0.62 (0.60–0.67) | 0.36 (0.35–0.39) |

There the gain is 0.07 s/GB, or 5% of a rebuild, which is under the 10% that should keep a layer of our own. It stays for now, because the bounds on socket memory, `SO_RCVLOWAT`
and the lending of connections are built on it, and the baseline has none of them. No whole rebuild has run on the library's layer.

## Slow payloads

At 100 Mbit/s from 200 peers a TLS record takes 270 ms, so most of the reads every 50 ms completed none. An expiry now reads only if the record
is complete, which bounds the reads of a droplet by its 17 records. On loaded cores, with MTU 1500, that alone took the I/O thread from 43,000 to
17,000 context switches for each GB, and the newcomer from 14.7 to 11.9 CPU s/GB (one run each; the second also had the headroom of receive
buffers). The goal was 4. The profile is then flat: the protocol's ticks and their allocations have over a third, and the timers of 200
connections about a fifth. So the delay now doubles up to 200 ms while records are slower than it; that step was not measured. Fewer senders at
once would cut both parts, and was tried later.

`experiments/measure_slow_link.sh` repeats that with 541 MB. These are single runs on four cores of a loaded machine, in CPU s/GB:

| Build | Total | I/O thread, user and kernel | Its switches for each GB | Decode threads, user and kernel |
| --- | --- | --- | --- | --- |
| Release 0.2.0 | 13.6 | 8.1, 3.1 | 32,000 | 1.5, 0.7 |
| Release build, with [slower ticks and moderated wake-ups](stampede-cpu.md) | 6.2; another run 6.0 | 2.2, 1.8 | 7,000 | 1.0, 1.1 |
| Development build | 13.2 | 2.9, 1.4 | 6,400 | 6.6, 1.4 |
| The same with `cistern-code` at `opt-level = 3` | 6.5 | 2.6, 1.7 | 7,600 | 0.8, 1.3 |
| That, with the link's window capped at 0.7 s of its rate, for fewer senders | 7.0 | 2.9, 1.8 | 9,100 | 1.0, 1.3 |

**The goal of 4 is missed.** Fewer senders gained nothing, except a peak of 372 MiB instead of 458. The decoders' kernel time is page clearing, mostly the
first touch of the peak, which a longer history spreads out. The I/O thread is switched in only twice for each droplet now, and its profile is flat: no
function of ours has 1% of the samples. Its kernel time includes TCP's transmit path, which on loopback also does some of the senders' work.

On three loaded Xeon cores, 6c708d48 took 3.7 s/GB in one run, and d3d2d587 took 4.5, 4.3 and 4.8 on a busier host. The difference is the decoders' kernel time, 0.35 against 0.8 to 1.2
s/GB, which clears the 360 to 610 MiB of the peak for only 541 MB of history. In the first run's profile, XOR has 23%, the protocol 12%, `recv` 7%, the hash 7%, page faults 8% and `send` 5%. A droplet
arrives seconds after its neighbors, so every XOR reads memory.

The development profile had left the XOR scalar, at 54% of all samples. Any earlier figure from such a build overstates the cost by about 7 s/GB.

## Data in parts

With one frame per payload, a 2 MB body on a 2 Mbit/s uplink would hold up the sender's requests and pings for 8 s. Parts
let control frames pass, for 27 bytes each. A part starts at 64 KiB, doubles while the socket takes whole writes and
halves when it does not, so a slow connection keeps little ciphertext of its own.

## Idle cost

A node with no peers had 8.4 MiB resident and had used 6 ms of CPU on its main thread 2 s after its start.

## Not tried

- Kernel TLS: this kernel does not offer it (`tcp_available_ulp`).
- rustls's unbuffered API: it cannot decrypt into a caller's buffer.
- Key updates: ending a connection after 2^24 records costs one reconnect for each 256 GiB.

## Bugs found

- `rangemap` deserializes a set by inserting each range, and asserts that none is empty. One announcement could have
  aborted any node. `wire::deserialize_range_set` checks first.
- `GET / HTTP/1.1` parses as the header of an 8,239-byte record, so it held a handshake slot for the whole timeout. The
  handshake now checks the record type first.
- The first baseline measured 0.23 s/GB. Its connections had filled an unbounded channel while the other handshakes ran,
  before the clock started.

## The transport alone

Before the buffers were aligned, `cargo bench -p cistern-node --bench transport` gave 0.43 (0.42–0.45) CPU s/GB for receiving and
0.61 (0.57–0.62) for sending, as medians of three runs while other benchmarks ran on other cores.
