# Audit

## Problem

Coverage must count what was verified, by a node that holds 1.2% of each epoch, among 40,000 peers and 55,000 epochs.
Verifying one droplet of 260 holders costs at least 68 MB, so auditing every epoch would cost each node 3.7 TB.

## Options

| Sample | Why not, or result |
| --- | --- |
| A byte range, as before pruning | The node has no raw epoch to compare it with. Only audits would send it, so a liar could answer just those. |
| The plain copy, which verifies alone | A holder that keeps 1 droplet of 12 passes. The `audit_only` liar does exactly that. |
| A whole rebuild | It can verify any droplet, for 1,024 droplets and an epoch of memory. |
| A partial peel through one soliton droplet of each holder (chosen) | 400 droplets, below. |

The first three were rejected on paper. The last was measured on 299 processes with 32 MiB epochs: 200 honest, 30
corrupting, 35 `audit_only` and 34 stalling. Two audits by one node downloaded 13.2 and 13.7 MB, which is 0.4 epochs,
took 6.5 and 6.1 s, of which 5 s is the wait for further peers, and both counted 209 slices. There were 199 honest
peers, so at least 10 liars counted; see below.

A steady trickle of requests was rejected too. It would keep hundreds of connections and about 100 MB of symbols for
hours. A burst every 6 hours has the same mean rate and leaves the node idle in between.

## Liars that pass

Two of the five stall modes, drip and delay, send the true droplet within the deadline, which would be 14 of those 34
stallers. They hold their slice, and a home link looks the same, so counting them is right: the guarantee is about
storing nodes, 40% of which may fail. What would overstate the margin is a holder that passes without its slice. A
review for that found four ways, none of which the testnet's liars used:

| Way | Fix |
| --- | --- |
| Refuse as busy until asked for a droplet that it has: 4 draws | One sample for each holder |
| Fail, and return under a new key: a subnet had 2 candidates | No more candidates than the subnet may count |
| Serve only the plain copy to a rebuild, which counted it toward `saved_height` | A rebuild counts slots 1 to 11 only |
| Pass and leave, while newcomers kept the audit open for up to 15 minutes | It ends once its candidates stop growing |

The last showed in `replace.toml`: 21 audits ended in 150 s among 405 honest nodes. With the fix 53 and 81 did, on
a saturated host each time.

## The first audit

With only periodic audits, `saved_height` stayed null for 18 minutes to 3 hours after an import or a slice join. An audit
at once would make 2,000 restarted nodes fetch 107 MB each in the same seconds. The early audit is spread over the time
in which an epoch passes at 2 MB/s, is skipped where too few slices are claimed for it to succeed, and backs off.

## From one epoch to all

A slice id holds for all epochs, so a holder that passes counts for every epoch that it announces. The alternative,
to report only sampled epochs, leaves `saved_height` unset for 38 years at 4 audits a day. The estimate is labelled as
one, and is never used to delete data.

## Busy holders

A crowd of newcomers makes honest holders refuse as busy. Counting them as missing would start repairs when the
network can least serve them. Counting them as live would let a liar pass by refusing. An audit therefore leaves them
out. If they outnumber the holders that passed, which a third of the peers cannot cause, it
[counts only for the verdict and the alarm](bugs/stalled_holders_stay_safe.md).

## As built: thresholds and verdicts

History survives churn because every new node mints or copies a slice. Nodes also audit how many distinct slices are
live; `cistern coverage` shows the result. The thresholds scale with `min_saved_slices`:

| Slices | Effect |
| --- | --- |
| 260 | The audit of a [saved](../docs/durability.md) epoch stops counting. |
| Under 240, or not saved | Alarm, and [repair](repair.md#as-built-repair) if the history was once saved. |
| Under 200 | The 60% guarantee ends. |

A rebuild needs at least 86 slices, or 69 after repair.

`coverage_verdict` in the status applies the [rule](../docs/durability.md#the-rule) of `cistern verify` to the least covered epoch. A dialable
node counts its own slice, as its peers do.

| Verdict | Meaning |
| --- | --- |
| safe | Enough holders passed the latest audit. An alarm may still warn of a thin margin. |
| at risk | Too few holders exist, or too few passed three audits in a row. |
| not checked yet | No audit has ended since the start, or too few holders answered the latest. `cistern coverage --audit` runs one. |

## Holders that leave during an audit

A review by another model found that an audit of hours marked its epoch saved by holders that had left since, and that a drain accepted the mark. Three
tests in `stale_samples.rs` confirmed it: with holders unseen for 700 s, with holders that had reconnected as leaving, and with an audit that predated the drain.

| Option | Verdict |
| --- | --- |
| Let samples expire for the whole audit | A slow link would then never verify 240 slices, and raise the alarm. |
| Count only connected holders, as a rebuild does | An audit keeps about 112 sockets, and needs 200 holders. |
| **Marks and estimates count a holder only if it was connected, as a holder of its slice, in the last 10 minutes** | Chosen. That is the bound of a challenge. By calculation, a link under 0.3 Mbit/s then marks no epoch; its alarm is unchanged. |

A drain also restarts a running audit. The separate rule for holders of 0.1.0 became one case of this count.

The same review found that a search for certificate shards took the sockets from an audit, which then raised a false alarm under `--max-connections 128`.
The audit now precedes such searches where the limit is below their 400 connections. Preceding them always starved the proofs of shards
after an import, when early audits follow each other.

## As built: the audit

A node audits one random epoch every `--audit-interval-s`, and soon after an import or a join, to set `saved_height`. It
asks each holder for a random droplet that a [partial peel](historic-reads.md#as-built-a-partial-read) can verify. A response that takes over 10 s, and over four
times the median, is late. Busy or late holders are not counted as live, and one audit raises no alarm for them. Three audits in a row that
verify fewer than 240 slices do, if they span 3 minutes and none reached its timeout; they run an eighth of the interval
apart. That timeout is 15 minutes, and doubles up to 4 hours after each audit that reaches it with fewer slices.
For 10 minutes a host counts as late if it accepts a connection and then times out, and so does any dial that times out
while the node's own link is saturated. Loaded holders postpone the audit after a join; periodic audits and repairs get a fair share of their uplinks.

An audit reaches its holders through [short visits](holder-visits.md#audits), so late ones do not keep it from the others.

Only 240 verified slices end the alarm of an audit; busy holders do not.
A node with an alarm audits again, with a backoff, once its known peers claim enough slices. Audits and repairs wait while the node
fetches history, but not for an unavailable epoch or a client that has stopped reading. A requested audit that such a fetch
interrupts is repeated after it, and a periodic one after about an eighth of the interval. A read that rebuilds its epoch only
pauses an audit, unless that rebuild stalls for 3 s.

An audit marks only its own epoch as saved, by the holders that it has seen in its last 10 minutes. The others are *estimated* from the holders that passed, for the alarm and `coverage_margin`.
With up to 16 unproven epochs, a node audits each in turn. With more it does not, since an audit downloads 0.4 epochs. After an import or
a join of a long history, `saved_height` therefore stays null or low, and only [`cistern verify`](../docs/monitoring.md#verifying-every-epoch) proves every epoch. Estimates are in
memory only.

An audit misses losses confined to other epochs (monitor many nodes), holders that drop only high-degree droplets or
fetch them from others, and most holders of a network under 50 nodes.
