# What an API client may hold

## Problem

Every resource that a client held had no bound, or no way to take it back. Release builds, 2 MB blocks, clients that send
a request and never read; one run each, on a loaded host. Coded history came from 205 holders.

| Case | `--memory-limit` | Peak before | Peak after |
| --- | --- | --- | --- |
| POST of 256 MiB of zeros | 128 MiB | 956 MiB | 10 MiB |
| 128 reads, raw | 128 MiB | 280 MiB | 37 MiB |
| 32 streams and 120 reads, raw | 1 GiB | 858 MiB | 218 MiB |
| The same, coded in 256 MiB epochs | 1 GiB | 1,352 MiB | 903 MiB |
| The same, coded in 64 MiB epochs | 256 MiB | 1,130 MiB | 220 MiB |

In the last four, `/v1/ready` gave no response in 10 s before, and took at most 0.01 s after. The changes were not
measured one at a time, but the first three rows isolate the first three of them.

## Changes

- **Request bodies** go to unnamed files, and are verified in groups with one body in memory. Space is reserved as bytes
  arrive; a chunked request used to reserve all of it. Verifying during the upload was rejected, since 255 blocks may
  precede a certificate.
- **Reads** reserve their body's length, and a stalled client's record is dropped and loaded again. Buffering it in a
  file was rejected, since a full disk would then stop reads.
- **A stream's queue** held 16 whole bodies. It holds 1 MiB.
- **Symbols are copied** before a stream waits. Each one that a stuck stream kept also kept a whole slab of its epoch.
- **Connections** are replaced, longest inactive first. A write timeout was rejected: it ends a paused consumer that
  harms nobody, and a client that reads a byte at a time evades it.

## Cost

Three alternating runs, old against new: a 240 MB POST took 0.43, 0.60 and 0.65 s against 0.67, 0.85 and 0.87; a 2 MB
POST 8, 9 and 17 ms against 12, 14 and 26; a raw read 2.6, 2.9 and 4.8 ms against 3.4, 3.4 and 6.0; a 300 MB raw stream
0.13, 0.13 and 0.24 s against 0.18, 0.24 and 0.23.

Later changes; median (range) of five alternating runs in ms, on 260 MB, at a load average of 80 to 140:

| Build | One POST | 120 POSTs | Raw stream |
| --- | --- | --- | --- |
| 0.1.0 | 594 (570-803) | 989 (881-1755) | 126 (111-147) |
| With the limits | 878 (831-996) | 1632 (1464-2303) | 154 (141-165) |
| And 4 MiB of bodies verified once | 824 (782-900) | 1650 (1464-1839) | 154 (130-185) |
| And writes of 1 MiB | 656 (601-806) | 1388 (1277-1613) | |

Stream pieces of 1 MiB (156 ms) and a queue of 10 pieces (142 against 126 ms) gained nothing, and were dropped.

## Failures

- A 503 in the middle of an upload reached the client as a broken pipe. The rest of the body is now read first.
- Partial uploads could deadlock on space, and the timeout then refused a fast one. One upload may now overflow the
  budget, and only time spent waiting for the client counts.
- Reserving 8 MiB for every stream deadlocked beside a paused `--output`: 16 consumers waited for a rebuild whose memory
  they had reserved. A waiting consumer now reserves none.
- Queues are first come first served. Right after a burst of 400 stalled clients at a limit of 64 MiB, a POST waited 8 s
  and a read 7 s.
- Beside a paused `--output` at 256 MiB, with 64 MiB epochs, partial reads fail and epochs are rebuilt one at a time. A read
  behind 120 stalled ones still took over 10 s; the peak was 242 MiB.
