# Scheduling by inputs

**Problem.** One pass ran after nearly every event. Each tick, 2 to 100 times a second, also reviewed every component over all
peers, and each announcement scheduled every consumer. In a profile of the simulator on `stampede-small.toml`, `poll_action` took
63% of the CPU and `handle_event` 14%. The largest single item, 12%, was a vote on certificates by nodes that lacked none.

## Options

| Option | Result |
| --- | --- |
| An exact `poll_timeout` in each of the 20 components | Not built. They compare the time in over a hundred places, and one missed timer is a silent stall. |
| Review on inputs only | Five protocol tests failed. Audits have timers, and retention skips a review that follows another within 250 ms. |
| **Review on inputs, for 1.5 s after them, while a component reports a timer, and after two silent block intervals** | Chosen. A missed timer is then late, and not lost. A live chain never lets the last case fire. |

The audit schedule reports an exact timeout. The other components only say whether they wait (`has_timed_work`).

| Change | Gain |
| --- | --- |
| Ticks only while fetching, and the first one 100 ms after a request | A follower: one tick and two reviews for each block |
| Requests, echoes and announcements without new data run no pass | No pass for 6,400 such events at 1,600 peers |
| The last 32 tips are kept in memory | No read of the store for the tip of a peer that is a block behind: 0.9 a second at a holder |
| No vote on certificates while none is missing | 12% of the simulator's profile before |
| These four together, simulating `stampede-small.toml` | 69 to 49 s of CPU, one run each on a loaded host. The slowest joiner took 40.8 and 40.9 s. |
| A queue of due announcements | A round of 24 no longer sorts all peers, which was quadratic |

A pause of the process was detected as a gap between ticks. It is now a timer that fires 2 s late.

## What the change uncovered

Every change of timing changes all random draws, and four tests had passed by luck.

- A node without subscribers reported a false manifest 10 s late. Reports now go to all peers at once.
- A newcomer among peers that had disabled the keys waited 60 s for manifests before it checked their report. It now waits 3 s.
- Two scripted tests assumed that a rebuild draws six holders of each epoch, and that no rotation dials one of two addresses. They
  no longer do.

## Fewer announcements: undone

Peers that had not subscribed heard of new blocks once in 8 intervals instead of every 10 s, which is a quarter of those messages at
5 s a block. In the stall fuzzer's seed 302, a node then drew five liars in a row for one body and made no progress for 30 s. It draws among the
peers that have announced the body, and most honest ones had not yet.

## Fewer echoes: rejected

A busy holder sends 20 echoes a second to reflectors and answers as many, which is half of its wake-ups.
`experiments/slower-echoes.patch` lets the interval grow from 50 to 200 ms over the first 3 s of a backlog.

| Variant | `stampede-small`, slowest joiner | Returning nodes in the small stampede test, three seeds | Tests of `serve` that fail |
| --- | --- | --- | --- |
| 50 ms | 41.0 s | 10.0, 9.2, 9.2 s | 0 |
| 200 ms | 40.5 s | | 2 |
| 200 ms, and an idle sample counts for 200 ms | 41.4 s | 17.1, 16.9, 11.4 s | 2 |
| 200 ms, but 50 ms while the slots grow | | 9.8, 13.2, 11.5 s | 4 |

A saturated stampede does not notice. But the delay is the second least of five reflectors, so it is up to four intervals old. The
probable cause of the losses is that the slots overshoot, and a response in a slot can no longer yield to a returning node. With a
third of the clients silent, the uplink was 80 to 83% used instead of over 90%. Fewer echoes need another controller, not another constant.

## A download limit looked like an idle link

A lone rebuild from 260 processes under `--download-limit 100Mbit/s` downloaded 1.47 times its 202 MB. The simulator, with a
downlink of that rate, took 1.07. The limit lets each idle connection overdraw it, so the first reads arrive at the speed of
loopback. That burst became the link's capacity. The full link then counted as half idle, where a duplicate is assumed to cost
nothing, and responses that waited in a paused socket were requested again. The window now counts bytes no faster than the limit pays
for them.

That saved most of the CPU, but not the duplicates: a paused connection still looked late beside an idle one. So the
engine also sends no request while the limit is overdrawn by 150 ms and 1 MB. Three runs each, at `opt-level = 1`, on three cores of a
loaded host; two runs of the first two rows alternated, and the last row ran on a later commit.

| Build | Download over what it lacks | Time, s (limit 16.2) | CPU, s/GB |
| --- | --- | --- | --- |
| Before | 1.47, 1.30, 1.35 | 25.8, 36.6, 33.9 | 61, 90, 88 |
| The rate is counted at the limit | 1.14, 1.42, 1.28 | 20.1, 25.4, 24.9 | 22, 21, 36 |
| **That, and no request while overdrawn** | 1.15, 1.04, 1.04 | 23.2, 19.1, 20.0 | 18, 16, 17 |

## The cost of an event

`measure_event_time` in `tests/protocol/scheduling.rs`; one run of a development build on a loaded host.

| Event | 16 peers | 1,600 peers |
| --- | --- | --- |
| An echo | 0.4 µs | 0.3 µs |
| A message that causes a pass | 0.7 µs | 0.9 µs |
| A request, up to its refusal | 2.2 µs | 4.5 µs |
| An announcement with nothing new | 2.0 µs | 7.9 µs |
| A block, with an announcement from every peer, for each peer | 5.6 µs | 12 µs |

An announcement probably grows because one from a new subnet evicts the oldest of 256 clock votes by a scan. A block's two reviews still visit all peers.

## A follower

24 unshaped processes, 41 blocks of 2 MB at 500 ms, a release build without LTO on a loaded host, start-up included. One run each, with about 15% of noise.

| Design | CPU for each block, ms |
| --- | --- |
| 31 pieces | 27.5 |
| **The header is read, and the store's state published, once for a body instead of for each piece** | 24 |
| A whole body from a peer that sends it within 60 ms, which a third were | 27 |
| The same within 500 ms, which 70% were | 20.5 |

The target of 12 ms is missed. Whole bodies (`experiments/whole-bodies.patch`) gain only with a threshold that would slow relay on real links. In the last row,
system calls on sockets and files take 39%, the protocol 16% and the cipher 4%. The scrub, with its reads, takes 10%. A piece costs four messages and two
changes of thread. A full address book was not measured.

### Pieces on the I/O thread

`experiments/measure_follower.py` omits the start, and uses a release build. A block took 158 context switches, 54 of them on the workers that
verify and serve pieces. The I/O thread now verifies a piece of up to 128 KiB if the chain worker is idle, which keeps the order of outcomes. It serves
the pieces of partial bodies and of the newest one from memory. Three alternating runs on three loaded Xeon cores, on tmpfs, in CPU ms for each block:

| Network | Before | After | Switches of `chain` and `serve`, before and after |
| --- | --- | --- | --- |
| 24 nodes, a block every 0.5 s | 12.8, 12.8, 12.1 | 11.9, 11.8, 10.9 | 28, 29; 6, 23 |
| 96 nodes, every 2 s | 20.9, 20.4, 23.1 | 17.5, 16.1, 18.6 | 27, 32; 6, 7 |
| 24 nodes, every 5 s; one run | | 22.5 | |

Among 24 nodes most pieces come from a node that was posted to, and so from its store. By thread, verifying on the I/O thread takes 0.7 to 1.0 ms from
`chain`, and serving from memory 0.7 ms from `serve` among 96 nodes; the two were not run apart.

**The target of 12 ms is met only at 0.5 s.** At 5 s, the costs that grow with time count ten times as much. The scrub takes 20% of that profile, which is the
price of finding decay, and the runner's polls of the status are among the 4% of HTTP. Socket calls and `epoll_wait` take 22%, the protocol 8%, and hashing and writing
the body 9%. 22.5 ms in 5 s is 0.45% of a core.

A full address book was not measured on processes. In the model of `measure_event_time`, peers that keep reporting forged records, 2,200 of them held, raised a block
from 0.1 to 3.9 ms, mostly for the records' signatures and for sorting.

## What remains

- [stampede-cpu](stampede-cpu.md) continues with the stampede, and has the design of fewer echoes that worked.
- In the simulator, six seeds of `poison.toml` took 19.3 to 20.1 s. Its outliers on processes were not examined.
- Four paths still ingest headers: peers, POST, import and restoration. They share `verify_batch` or its verifier, `link_headers` and
  `append_headers`, and differ in what a conflict or an unlinked header means.
- `state/timing.rs` derives the intervals of ticks, reviews, announcements and wake-ups. About 220 `Duration` constants remain in the components.
- About 20 functions take 8 or 9 parameters, since each names the parts of the state that it uses. A struct of those parts would be the shared `Context` again.
