# The demo fails on two cores

- **Found by:** a tester (a model), in 3 of 6 runs.
- **How it showed:** the newcomer delivers nothing for up to 36 s, downloads 1.3 to 1.4 times the history, and misses its 60 s.
- **Cause:** following the tip alone fills two cores. Each of 240 nodes handles about 45 events a second, 25 of them announcements, at about 170 µs each. The
  newcomer's network thread then waited for a core 96% of the time (`/proc/PID/schedstat`), while 6 MB waited in its sockets. Three reactions made that worse:
  1. It took the unread responses for late ones, and requested up to four in five again.
  2. No holder was proven in the first seconds, so the later epochs counted as stalled. They went to elimination and the solver, which need more of its CPU time.
  3. Noise in the peers' speeds made elimination look faster than peeling.
- **Fix:** a node averages the delay of its timers beyond 20 ms. It adds 40 times that mean to the time at which a request is late, and to the cost of elimination. Above
  5 ms, a later epoch is not stalled before the first. A header then also waits up to 0.5 s for a body of at most 256 KiB, so that one announcement has both. That took a node from 25 to 19
  announcements a second. A preference for elimination also ends once the holders suffice for a peel.
- **Tests:** the three whose names start with `starved_host` in `crates/protocol/tests/protocol/stalls`.
- **Cost:** on a starved host, a header whose body is withheld spreads up to 0.5 s later at each hop, and a dripping holder is replaced up to 20 s later. The simulator has no such delay.

## Runs

Two cores of a shared host at a load average of 170 to 530, with release builds. The host's load varied more than most changes gain, so the single runs show little. Seconds to ready:

| Variant | Runs |
| --- | --- |
| Before | 42, 51, timeout |
| No elimination for speed | 32 |
| Every header waits for its body | 27, 22 |
| Silence does not count while the node waits for a core, and the solver tries its retained droplets first: rejected. Few requests were ever overdue. | timeout, timeout |
| Headers wait only on a starved host | 41, 23 |
| Also later replacements and a higher cost of elimination | 56, 18, 13, 15, 14, 14, 15 |
| Also no stall of later epochs: **chosen** | 15, 17, 19, 20, 14, 28, 23, 20, 22, 22; download 1.05 to 1.13 |
| Before, at the same time on two other cores | 17, 48, 53, 15, 48, 23; download 1.05 to 1.56 |

The first guesses were the shaper's turns and the driver's moderation of wake-ups. Neither was changed. **The demo still needs most of two cores for its idle nodes,** so a much slower host can fail it.
