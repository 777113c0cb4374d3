# Witnesses: one way to count peers

**Problem.** Release 43f87ef counted certificate claims by connection and private holders by host, and it took a timeout
for a denial. Three hosts with 32 keys each made 60 of 60 nodes refuse a block on their own disk. 210 containers in one /24
made other nodes prune an epoch that was lost with them. A rebuild from one undialable peer exited 0 without up to 2,805 of
3,000 certificates.

`witnesses.rs` now has the address caps, votes that the keys of a subnet share, a draw by subnet and a sequential test.

## Every count of peers

| Count | Was | Now |
| --- | --- | --- |
| Holders that save an epoch, audit candidates, both alarms | Capped by subnet, but private ones by host | Capped by subnet and /16 everywhere |
| Holders that save a certificate bundle: majority, distinct shards | Connections | Votes and caps |
| Denials of a certificate | Dialable connections | Votes; see below |
| Which shards to decode | None while 40% of connections had an undecodable root; then the 4 largest roots | Every decodable root |
| Claims that start the adoption of shards | 40% of connections | 40% of votes |
| Sources of indexes, certificates and shards; the peer for a dial-back | Drawn by connection | Drawn by subnet |
| Median clock | Public subnets and private hosts, inbound or not | Votes. Inbound ones are ignored once the drawn ones pass the test. |
| Connections that a challenge keeps | Any key with a new slice id | Only holders within the caps. Dials prefer one address of each subnet. |
| Holders that keep an epoch raw, for the raw budget | Subnets, so inbound ones could veto | A majority of the drawn ones suffices too |
| Raw offers, for retention | Subnets | Unchanged: a false minority only defers the fetch to the first audit |
| Observed own address | Subnets, drawn ones first | Unchanged |
| Failed dial-backs, 3 | Responses | Unchanged: one inbound connection refutes them, and the node keeps asking |
| Loaded peers, a third | Connections | Unchanged: it only makes an idle node dial 32 peers |
| Holders of the own slice in a slice join | Connections | Unchanged: it ends a search only while they serve |
| Claimed slices, for raw or coded fetching and for "unavailable" | Distinct ids | Unchanged: they order sources and lengthen a bounded wait |

## Every wait on a claim

| Wait | Bound |
| --- | --- |
| A claimed certificate | 25 s for each subnet, or 10 s in total, in ten minutes; none while too few deny |
| Further witnesses, of which liars can make up addresses | 25 s in ten minutes |
| A round of a shard survey | Until each peer has answered, refused or been late once; 10 s after the last new subnet |
| Samples of a challenge | 2 s for a batch, 30 s in all |
| The first peers' tips and clocks | 3 s |
| Dials and answers of an audit | 60 s and 15 min |
| Manifests, copies and the holder search of a slice join | 3, 10 and 20 s, the first two extended by the typical latency |
| A potential source, before a block is reported unavailable | 60 s |
| An untried raw offer, before that report | **None:** new keys can renew it. It delays only the report, never a fetch. |

## When a certificate may be omitted

| Option | Result |
| --- | --- |
| Count the old rule's connections by subnet | Not built. A claim was a higher sum over the whole chain, less an allowance for new blocks, so it hid a few missing certificates and every peer with fewer but other ones. |
| Survey 96 peers for exact height masks | Not built: each reads 16 files for it. An index page is 450 bytes from memory, and a peer whose sum the node once had itself need not be asked. |
| A claimant that fails to supply counts on neither side | Not built. It cannot be told from a slow honest peer, or from one with a damaged file, so 2 liars would outvote 3 slow holders. It stays in the total; an empty response is a denial. |
| The sequential test alone | Needs 16 unanimous subnets, 96 with a third of liars and 175 with 40%. Small networks and idle nodes have fewer. |
| Only a budget for each subnet | Not built: a rebuild meets new lying subnets every second, so every epoch would wait. |
| **The test, else half of all dialable votes; then budgets** | Below |

The test is the Chernoff bound at 1e-6, evaluated after each answer. In 10,000 simulated draws of up to 400 witnesses, 40% of
liars never passed it, and 60% of honest deniers passed in over 99%.

Processes on loopback, one run each; the new code is a development build.

| Case | 43f87ef | Now |
| --- | --- | --- |
| Two seeds with disjoint certificates, 3,000 blocks | Exit 0 without 363 | Complete in 0.6 s |
| The only seed is paused for 50 s | Exit 3 after 110 s, at 524 of 20,000 blocks | Complete in 62 s |
| 3 seeds at 300 kbit/s have the certificates, 2 fast ones lack them | Exit 3 after 120 s, at 5,377 of 8,000 | Complete in 49 s |
| 3 honest nodes, 2 hosts with 32 keys that claim falsely | 1 of 3 reads fails; exit 3 | All exact |
| 20,000 blocks from one seed of 43f87ef, all or a fifth certified | 1.5 s, 1.4 s | 1.5 s, 1.5 s |

The cost is one budget where blocks have no certificate and liars claim one: the newcomers of `certificate-liars.toml` are
ready after 26 s.

## What failed

- The first version remembered 64 claimants that had left. When 120 silent ones timed out, 80 deniers outvoted them. It is 256.
- A node announced the certificates of a POST only at its next tick, so a rebuild that connected at once took the old sum for a denial.
- Checked by another model: with 3 of 4 seeds paused from the start, their handshakes timed out and the fourth decided alone,
  so a rebuild lacked 2,588 of 2,600 certificates. Another lacked 2,333 because its only peer was still fetching them. Such
  seeds now stay in the total, and such a peer announces `Syncing`.
- The first fuzz run with 110 keys on one host found a node that never pruned: the keys held its 58 connections, and each had a new slice id.
  Such cases take up to ten minutes, so the fuzzer's host now has one key more than there are honest nodes.
- The /16 cap for private addresses stopped all pruning in the simulator, whose nodes were in 10.0.0.0/16. They are on loopback now.
- Inserting a certificate into an output file would move all later records, so a rebuild refuses the file. One read for each
  record would take an estimated 19 hours for 7 million on a hard disk. In an unchanged file it compares the length of each
  1,024 records instead, unless their certificates are coded.

## Witnesses that have not answered

The dialer replaces whoever is slow, so the connected peers are no sample of the network. `peers/witness_draw.rs` adds the others to the total of a proof of
certificate shards and of a drain.

| The last contact with an address | Counts as |
| --- | --- |
| Its first dial or handshake is in progress, or it has not announced itself | Dissent, within the prefix |
| It closed with an unanswered request, or before its announcement | Dissent |
| It accepted TCP, and the handshake timed out | Dissent; for 10 minutes if the node has never reached it |
| A dial was refused or timed out, within 10 minutes of a connection or of the node's start | Dissent, if the node has ever reached it |
| Any other failed dial | Nothing: most addresses of a real network are dead |

One liar can keep dials to made-up addresses pending without end. The node therefore also evaluates the draw without its last 15 s, in which a dial ends.
That prefix omits agreements and pending dials, and never a dissent.

While a quorum is awaited, time alone removes no witness. After 10 minutes without one, the node closes its dialable connections, forgets the absent
witnesses and draws again.

| Rejected, by argument | Why |
| --- | --- |
| Every failed dial dissents | No proof or drain would end beside dead addresses. |
| Any prefix of the draw | Liars that the node has learned first would decide alone. |
| An expiry for each silent witness | Its substitutes stay, so liars are the majority after it. That was the bug. |
| No expiry | Silent liars accumulate over the draws of a long run, and veto. |
| Weighting the absent by the share of reached peers that are connected | Peers that were reached before an outage dilute the dissent. |

What remains:

- A partition that drops SYNs looks like routers. If it hides the honest peers from a node that has not reached them for 10 minutes, the liars are its network.
  The same holds after 10 minutes of handshakes that time out, for peers that it has never reached.
  A second model found that a test with a simulated clock could show this, and that `is_absent` does tell reached peers from routers, but not from departed ones.
  Counting them beyond `ABSENCE_TIMEOUT` would fix their case, and stall drains and proofs after ordinary turnover.
- A liar can report hosts of others that accept TCP and stay silent. With as many such subnets as there are honest witnesses, it delays a proof or a default
  drain for as long as it supplies new ones. Nothing is deleted, and named successors are unaffected.
