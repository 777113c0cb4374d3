# Encoder and decoder speed

All figures are from `cargo bench -p cistern-code`: one 270 MB epoch, one core of a shared EPYC with AVX-512.

**Problem.** A node encodes one slice while it decodes or imports. A test network or a manifest needs hundreds
of slices of each epoch, and their dense droplets have 512 neighbors each: 73 GB of XOR for 270 slices.

**One slice** is accumulated as the symbols pass, while each is still in cache. With other work at a load
average of 12 on 32 cores:

| Step | Time | Rate |
| --- | --- | --- |
| decode 1,024 planned droplets, verification included | 66 ms | 4.1 GB/s |
| the same, and encode one slice | 81 ms | 3.3 GB/s |
| import: verify bodies, build symbols, encode one slice | 83 ms | 3.3 GB/s |
| one slice alone, symbols from memory | 24 ms | 11 GB/s |

BLAKE3 alone takes about 46 ms of the 66, at the roofline's 0.17 s/GB.

**Many slices** use column stripes and the Method of Four Russians. 270 slices, three runs with all variants at
once, at a load average above 60:

| Variant | Time |
| --- | --- |
| 4 KiB stripes, direct XOR for dense droplets too | 1.16, 1.47, 1.60 s |
| **4 KiB stripes, four 6-bit tables (32 KiB, in L1)** | 0.43, 0.41, 0.36 s |
| four 8-bit tables (128 KiB, in L2) | 0.39, 0.39, 0.53 s |
| 512-byte stripes | 0.48, 0.54, 0.60 s |
| no run-time SIMD dispatch (SSE2) | 0.77, 0.73, 0.89 s |
| chosen variant with the `parallel` feature on 8 threads (one run) | 0.10 s |

Tables gain 3.5x and dispatch 2x. The 8-bit tables need fewer lookups but miss L1, and come out even. 1,024
slices take 1.4 s on one core and 0.32 s on 8. Dispatch did not measurably change the decoder (82 ms without it,
85 ms with it, in one loaded run), which waits for memory and BLAKE3.

Streaming costs 15 ms a slice (59 ms for 4) and the striped path 78 ms for 5, so the encoder switches there.

A processor with GFNI now uses that instead of the tables ([manifest-format](manifest-format.md#cost-of-signing)).
