# Why a rebuild with handovers was slower

**Problem.** A rebuild on the `standard` ledger should take at most 1.15 times that on `reference` (`experiments/measure_handovers.py`). One
machine gave 0.97. Another, with AVX-512 IFMA, gave 9.8, 7.5 and 8.4 s against 7.3, 6.9 and 7.1 s, which is 1.18, with 1 to 3 CPU s more.

All runs below are `fat-pipe.toml` with 150 validators and 5.1 GB on tmpfs, on 32 idle EPYC cores without IFMA, unless they say otherwise.

## Wrong guesses

| Guess | Evidence against it |
| --- | --- |
| Key tables are evicted and built again as validators change | Signatures took 6.6 to 7.8 s on `standard`, and 6.9 to 8.4 s on `reference`. Parsing sets took 0.07 s, larger headers 0.04 s, and the 51 handovers 0.2 s. |
| The scan of all claims for each late request | It was 38% of a newcomer on three overloaded cores, and under 0.01 s on idle ones. An index by need removed it anyway. |
| Holders do more work | On three cores they took four times the CPU time. That run lasted past 20 s, when each node starts an audit of shards. |

With those costs reduced, `standard` still took 9.7, 8.4 and 9.3 s against 8.2, 8.2 and 8.9 s; before, 11.2, 8.6 and 10.6 against 10.5, 8.1 and 8.0 s.

## The cause

Times by thread (`experiments/profile_rebuild.py`) put the difference in the decoders: 0.66 to 1.22 s/GB of user time against about 0.6. A log of each
request then showed that **the first one to four epochs were finished by elimination**, with a mean degree of 50 to 90 instead of 5.

| Ledger | Runs with elimination | Ready with it, s | Ready without it, s |
| --- | --- | --- | --- |
| `standard` | 6 of 6 | 10.3, 8.3, 9.2, 9.2, 10.4, 8.3 | |
| `reference` | 2 of 6 | 12.4, 10.4 | 7.6, 7.8, 7.6, 7.7 |

Each of these epochs was idle, with 250 holders connected. An unproven holder gets one request at a time, and a response counts until it is
verified. Most holders had answered a request for a shard of certificates, whose check waited behind the recoveries of bundles: four threads, each
busy with 256 certificates. So the few holders of an epoch's first droplets could not be asked, and a stalled epoch never returns to peeling.

The ledger only decides a race. Where droplets start first, holders are proven before the recoveries begin. The 51 handovers probably delay the
droplets more than the shards; that order was not logged.

## Options

| Option | Result |
| --- | --- |
| No elimination for an idle epoch until no holder has been proven for 0.5 s | Elimination in 4 of 6 runs: 9.6, 10.3, 7.9, 9.9, 7.9 and 8.3 s. The holders stay blocked for seconds. |
| **Recoveries on their own threads** | On three loaded cores, with 2.4 GB: no elimination on seeds 3 and 4, which both had it before. |
| That, and no elimination while an unproven holder's response is being checked | The same on seed 4. Rejected: a special case with nothing left to gain, which a liar could prolong. |

## Result

`experiments/measure_handovers.py` at e62723f2, seeds 1 to 5, alternately:

| Ledger | Rebuild, s | Its CPU, s | Slowest of 16 slice joins, s |
| --- | --- | --- | --- |
| `standard` | 9.82, 7.75, 7.65, 7.53, 7.93 | 18.6, 14.7, 14.5, 14.4, 15.2 | 1.17, 2.19, 1.06, 1.07, 1.11 |
| `reference` | 7.84, 8.10, 7.40, 7.68, 8.22 | 14.5, 15.3, 14.1, 14.5, 15.3 | 3.22, failed, 2.35, 1.30, 1.69 |

The medians have ratios of 0.99 and 0.55. The 9.82 s was the first run on a fresh machine, which [usually pays](fast-path.md#the-pipe) for memory that the host has
not backed; it was not profiled. No machine with IFMA and 32 idle cores has run the fix.

In the failed run, one joiner's directory had 17,223,427 bytes, where the cap was 17,188,834. Which files took them was not recorded, and the run was not repeated.
