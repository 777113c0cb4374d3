# CPU time in a stampede

**Problem.** Joiners in `stampede.toml` took 31 CPU s/GB on processes, against a target of 12.

## Profile

`perf record -g` with frame pointers, on 330 holders and 16 joiners of `stampede-quarter.toml`, on 6 saturated cores of a
busy host. Joiners took 19.7 s/GB. Droplets have 32 KiB there, so each cost per message counts eight times.

| Joiners | % |
| --- | --- |
| Rebuild scheduling | 11 |
| The solver | 11 |
| `sendto`, with the receiver's side of loopback | 11 |
| The allocator | 10 |
| The rest of a protocol pass | 10 |
| Peeling and hashing | 8 |
| Page faults | 4 |

In the whole of `stampede-quarter.toml`, holders took 2.7 times as much CPU time as joiners. A fifth of theirs was wake-ups
of the runtime, and no function of the protocol's pass exceeded 2%.

## Options

One run each, so differences under 10% are noise.

| Option | Joiners, s/GB | Result |
| --- | --- | --- |
| None | 19.7 | |
| A tick of a quarter of a droplet's latency | 19.5 | Dropped. The guess was that scans on each tick dominate, but a pass kept its 21%. |
| `mimalloc` | 18.6 | Dropped. The allocator's share fell from 9.6% to 7.0% in joiners and rose from 6.4% to 7.4% in holders, which also grew by 2 MiB. |
| No huge page for a scrub's buffer | not run | Kept. Clearing it took 2% of a holder's time. |

The target is missed. The largest avoidable part is elimination, about 17% with its planning, in a network that could peel.
