# Holders that withhold droplets released an archive

- **Found by:** a model that did the operator's tasks by the manual, and [recorded](../manual-details.md#what-the-run-found) that the verdicts disagree.
- **How it showed:** with 157 honest holders and 55 that answer samples but no request for a droplet, `verify --archive` exited 0 and full
  nodes pruned, while audits said `at risk`. The manual said both "delete" and "keep".
- **Cause:** a challenge sent only requests that no rebuild sends. It showed that a holder has its slice, and not that anyone can get it.
- **Fix:** a holder counts only with a *delivery* (`deliveries.rs`): the whole droplet of one of its samples, asked for as a rebuild asks, and
  compared with the bodies, or by `verify --network` with the manifest. A delivery counts for all challenges that start within 10 minutes, and so does each verified droplet of a rebuild.
  Prunes, drains and both forms of `verify` share this code. The protocol is unchanged.
- **Tests:** those of `durability/deliveries.rs`; `checks/regressions/verify_counts_stalling_holders.py`.

## What the loss bound needs

It needs 60% of the counted holders to stay and be honest. 157 of 212 are 74%, so the bound held in that network, and its history could be
rebuilt. But the operator had only 14% left to lose instead of 40%, and nothing limited the share of such holders: 200 of them gave exit 0 too.

No challenge can exclude a liar that serves until the deletion and stops then. That one counts toward the 40%, whatever is asked. What a challenge can
ensure is that it counts no holder that serves no droplets. One that
[withholds only some epochs](one_delivery_covers_withheld_epoch.md) needs a further check.

## Options

| Option | Result |
| --- | --- |
| Keep the rule, and say that exit 0 suffices | Not built: true within the threat model, but it releases an archive that nobody can rebuild once most holders stall. |
| Run an audit after `verify` | Not built: it leaves the prunes as they are, and it checks one epoch's holders, not those that were counted. |
| A whole droplet for each epoch | Not built: 20 to 26% of history, or 3 TB for an archive of 14 TB. |
| A droplet from 32 random holders, and from all if one fails | Not built: it misses 10 stalling holders in a fifth of the tries, retries add up, and any real network has one that fails. |
| Compare only a secret range of the droplet | Not built: a holder that flips one bit passes. |
| Hash each droplet on arrival, and keep no payload | Not built: the true hashes come from unverified reads, so a mismatch proves no lie. |
| Ask for the droplet after the sample has arrived | Built. It added a round trip and a poll to each visit, and three tests missed their times. |
| **One droplet for each holder, asked for together with its sample** | Chosen. A retry waits for the sample. |

Liars cannot veto. Holders that were never asked go first, a transfer gives up its turn after 5 s or four times the median, and the proof
ends as soon as enough holders have delivered.

## Cost

- **Download:** 200 to 265 droplets, or 53 to 70 MB with default epochs, for each proof that follows a pause of 10 minutes. That is computed.
  A node with a full raw window proves every 2 hours, which adds about 2% to its download. A node without one, and one to which a ledger posts, adds 20 to 26%.
  The dialable holders upload it.
- **Time:** those bytes take 6 s at 100 Mbit/s. A link under about 1 Mbit/s cannot finish within a challenge's 10 minutes; the chain itself needs 3.2.
- **Memory:** droplets wait for their check in a 32nd of the decode budget, at least 4 MiB, and the check takes as much again.
  Each check passes over the epoch once, so a proof makes about 3 passes at a memory limit of 1 GiB, and 13 to 30 at the least limit.
- **Slow links,** one run each on loaded cores: with 30% stalling holders, a prune of 256 MiB at 4 Mbit/s took 182 s against 6. With 32 MiB epochs at 400 kbit/s it took 439 s against 22.
- **Availability:** a holder that is too busy to send a droplet no longer counts, so prunes wait longer during an overload.

Simulated with `--tick-ms 5 --max-address-count 512`, one run each:

| Scenario | Result |
| --- | --- |
| `seal-connections.toml` with default epochs, 220 dialable and 660 undialable nodes, median uplinks of 12 Mbit/s and no raw window: the worst case | Each node downloads 52 MB. The holders' uplinks are 90% busy for about 35 s, and half as busy for 100 s more. No node lags by more than one block. Some still have the epoch raw after 400 s, since they need the slowest holders. |
| `stampede.toml` with 450 stored and 10 returning nodes, which are two epochs behind and prove the one that they had in part | Their download ratio is 1.26, against 1.17 in release 0.3.0, in the same time. It was 1.32 while a rebuild's droplets counted only once their epoch was complete. On processes, the whole scenario then had 1.27 against 1.14. |
| `returning-small.toml`, beside release 0.3.0 | A returning node downloads 19 MB of droplets beside 1,512 MB of bodies. The median is ready after 93 s instead of 90, and the last after 116 instead of 106. Other changes since that release are included. |

A node with hundreds of connections asks more holders than it lacks, up to its buffer. A limit at the shortfall was not built: stalling
holders would fill it, and a decoded epoch is written raw after 4 s without progress.
