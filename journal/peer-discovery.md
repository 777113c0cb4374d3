# Peer discovery

## Problem

A peer holds 1.2% of an epoch, so a newcomer cannot start until it has over a hundred honest peers, and is fast only with
several hundred. Discovery is on the critical path, and two of three seeds may lie.

All figures come from the virtual-time network in `crates/protocol/src/peers/tests` (50 ms round trip, no bandwidth limit,
IPv6 addresses). Runs are deterministic, so each figure is one run. The floor for 300 connections is six round trips: TCP, TLS
and hello to a seed, then the same to the peers. The first query travels in the hello to stay on that floor.

## What each mechanism gains

Each column removes one mechanism and keeps the others.

| Measurement | Chosen | No Bloom filter | First response fills the target | Uniform choice of addresses |
| --- | --- | --- | --- | --- |
| Time to 300 peers, 450 nodes | 325 ms | 325 ms | 325 ms | 325 ms |
| Bytes received by that newcomer | 231 KB | 604 KB | 231 KB | 228 KB |
| Bytes received by an idle node | 10 B/s | 71 B/s | 10 B/s | 10 B/s |
| Honest peers of 90, when 200 of 300 nodes and 2 of 3 seeds report only liars | 44 | 44 | **1** | 26 |
| Time to 95 of 100 honest peers, when 50 liars report made-up and forged records | 400 ms | 400 ms | 400 ms | 975 ms |
| Bytes received in that case, in about 5 s | 1,034 KB | 864 KB | 964 KB | 884 KB |

The largest effect is the least obvious one. With a fair choice among sources but no wait, the first seed to answer is the only
source, and it chooses every peer. The newcomer now reserves the share of slower seeds for two round trips (0.1 to 1 s).

The filter does not help against liars, who ignore it; a budget of 6,144 records bounds them. Made-up records still cost about
3,600 failed dials in that test, because the node stays below its target and tries every address that it has.

## Signatures

One verification took 46 to 49 µs on an AMD EPYC core. If each of 2,400 nodes verified each record on receipt, a network start
would cost about 270 s of CPU, so this was not built. It would also prove little: keys are free, so a liar can sign any address.

The book is indexed by address instead of by key. A false key then hides nothing, since the TLS handshake reveals the true one.
A signature is checked only before a reported address is dialed, or when a record would replace another: about 10 checks for a
starting idle node. The cost is that honest nodes forward unchecked records, so a bad signature is no proof of a lie.

## Network start

The time until every node knows 90% of the others:

| Network | Time | Bytes received per node |
| --- | --- | --- |
| 300 nodes on one loopback address, one seed each | 2.2 s | |
| 400 nodes, one common seed that starts 20 s late | 2.3 s | |
| 2,400 nodes, three seeds each | 1.7 s | 304 KB |
| 2,400 nodes, one common seed, first version | 9.3 s | 344 KB |
| The same, with the fix below | 2.3 s | 311 KB |

The last run took 37 s in one thread, which is 15 ms a node, the test network included.

## Failures

- **A full seed left nodes with no address.** It evicted most of 2,400 simultaneous connections before their hellos arrived, and
  those nodes waited the 4 to 8 s that follow a deliberate close. A node with no peers and an unanswered query now retries within 1 s.
- **A node behind a firewall took minutes to notice.** Only the latest dial-back request was remembered, and a dropped SYN fails
  after the next request has replaced it. All outstanding requests now count.

## Limits

- Idle partitions merge through rotation and retries: 34 s in a test with 61 nodes after a 15-minute split.
- Sources are subnets. Where all nodes share one, as on a single loopback address, the choice is uniform.
- Reported records do not expire by age. They leave a full book by eviction, failed ones first.

## The slow tail of discovery

About one in 40 loopback networks of 300 nodes, seeded as a binary tree, took over 4 s to discover itself. In a slow one, a cluster
of 196 nodes knew only each other. Every peer that a node learns from an exchange is in its own cluster, so only seed connections
lead out, and their ends have about 40 peers and a query interval that grows by half each time. Seeds 0 to 39:

| Change | Slowest two, s |
| --- | --- |
| Ask the peer that was asked least recently | 11.2, 3.2. The test's ten seeds pass, so this looked like a fix. |
| Also give seed connections half of the queries | 5.9, 5.7 among the first ten: worse |
| Turns; intervals below 1 s grow by a fifth; seed connections get a quarter | 3.3, 2.7 |
| Turns; intervals below 1 s grow by a fifth | 2.7, 2.5 |
| **The same, and a new connection waits for its turn** | **2.4, 2.4** |

The chosen one costs about 7 more queries each time that the interval restarts. It shortens the tail, and does not bound it.
Liars then sent a newcomer 1.3 MB, over the test's 1.1, so the interval now jumps to 1 s once the burst of records is spent.

## Followers that fall behind

`scenarios/lagging-followers.toml`, simulated with `--tick-ms 5`, seed 8, one run each. A follower kept its ten peers however slowly
they supplied bodies, and the trimming after a seal kept the newest connections. The two changes were not measured apart.

| | Nodes that lose readiness | Lag of undialable nodes: p99, maximum | Their dials |
| --- | --- | --- | --- |
| Before | 3 | 11, 25 | 33 |
| 24 peers for 2 minutes when two bodies behind; useful peers keep 4/5 of the target | 0 | 4, 6 | 64 |

## As built: addresses

A scope is loopback, private (RFC 1918, `100.64.0.0/10`, `fc00::/7`) or public. A node dials the scopes of `--allow-scope`,
`--advertise`, a specific `--listen` and its seeds; without any, those of its peers. A seed's DNS answer counts only after a
handshake. No peer learns addresses of a narrower scope than its own.

A node dials back the address of each new inbound peer, and forwards it only once that has succeeded. Its responses list the
addresses that it has reached first, and reported ones fill at most half. A query for a slice id gets all. While eight joiners
fetch from a node, it dials back one address in 2 s.

Without `--advertise` or a specific `--listen`, a node advertises the address that its peers observe, in a family on which it
listens. If its only peers are behind proxies that rewrite source addresses, it takes the local address of its route to a seed.
A proxy may have a public address, so a public local address is also advertised while the dial-backs to the observed one fail.
That takes about 40 s with one seed, and 20 s with two.

Only a connection to the advertised IP address proves a node dialable. Without one, it requests dial-backs. While those fail, or
its peers observe another address, it reports `is_dialable: false`, and advertises only `--advertise`. An inbound connection
does not show which port was dialed, so a node with `--advertise` requests dial-backs until one has reached that port. While one has no
answer, as from peers that run 0.1.0, `is_dialable` is null.
