# Draining a node

## Problem

Operators retired a node once its replacement was ready, so readiness had to mean "holds all unsaved history". A joiner cannot know of a holder
that it has not heard. Votes of unreached seeds, remembered offers, abstentions and three timeouts approximated that. They
[lost epochs](bugs/importers_outvote_raw_holder.md) if a holder connected late, and [cost 120 s](bugs/dead_seed_delays_restart.md) beside a dead seed.

## Design

The node that leaves knows what it holds, so it decides. All options below were judged by argument.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How do peers learn of it? | It reconnects with `TEMPORARY_PEER_FLAG`, which 0.2.0 obeys. | A new message, which 0.2.0 would not get. |
| How do successors get the data? | By ordinary retention. `DRAIN_CAPABILITY` overrides their old marks of "saved" where the known peers are too few for a proof. | A request to fetch, with which any peer could fill a disk. |
| What is the challenge? | The ordinary requests for bodies and certificates, while the node refuses all requests. | A keyed hash, which is cheaper but which 0.2.0 cannot answer. |
| How much is read back? | All from a named successor, which also finds its unread damage. A sample from each of a quorum. | All from a quorum: up to 256 MiB of tail from each of about 96 peers. |

Two nodes cannot both drain to each other. A counts B only on a connection whose hello lacks the flag, and B closes all of those before it
starts its own drain. For B to count A too, each would have had to start first.

The limit of 8 raw epochs ends for an offered epoch that audits find unsaved: too few holders claim it, or three audits in a row, over at least three
minutes, verify too few. Both also raise the coverage alarm. A network in which that lasts is one that cannot prove an epoch saved, so its followers
keep new epochs raw too. The node challenges each epoch that it fetches, and prunes it with the first proof.

A joiner still waits for the epochs that most of its connected holders keep raw. That is a convenience, and no promise.

## Results

On loopback, a sole holder of 24 MB drains in 2.2 s to a named successor, in 2.6 s to a quorum of three peers, and in 2.0 s to a node of 0.2.0
(one run each of `drain_keeps_everything`). Three holders of 201 MB, with uplinks of 10 Mbit/s, are replaced within 122 to 169 s, set-up included.

The first version passed its protocol tests and timed out on processes: a node announced only what its peer lacked, so a successor never told the
leaving node that it had the bodies. It now tells a leaving peer of every change. A node of 0.2.0 may do so only with its next clock report, after
8 block intervals or at most 10 minutes.

A model tester found three defects in that version:

| Defect | Before | Fix | After |
| --- | --- | --- | --- |
| A successor sent back unsynced bodies. | It returned none of 40 blocks after a power loss at exit 0 (`drain_survives_power_loss`). | It syncs before it serves a leaving peer. A clean store writes nothing for that. | All 40 |
| A failed dial removed a voter. | With three of four peers down, the fourth ended a drain (`drain_during_outage`). | Every known peer stays in the total. | Exit 3 until they return |
| One inconclusive audit ended the limit of 8 epochs. | With 3 of 8 holders busy and 6 required, a node stored 40 saved epochs in 60 simulated seconds. | It takes a verdict or a persistent shortfall. That alone left 41 beside silent holders: as suspects, they were also missing from the count of all known peers. | 8 beside either kind |

A third of busy or silent holders among 13 or 31 caused no fetch.

## The custody

Release 0.3.0 took the custody from the published chain and the readable bodies, and trusted marks of any age. Model testers made it exit 0 over the
only copy in six ways, and never end in four. The files `bugs/drain_*.md` have each case.

| Question | Chosen | Rejected, by argument |
| --- | --- | --- |
| What is in the custody? | What the store requires, held or lost, recomputed each second and at each status. | The chain and the bodies that the protocol can use, which faults and pins shorten. |
| What releases raw bodies? | A proof that began after the drain. The node rebuilds a lost or partial epoch for it. | An audit of that epoch, which was built first. It counts a copy under manifest keys after one droplet, so a stolen key could feign it. |
| What releases a slice? | The last audit of the drain, for 10 minutes. A failed one is repeated after 10 s, doubling to 10 minutes. | Marks and earlier estimates, which outlive their holders. A proof of each epoch, which downloads all history. |
| How is it finite? | A leaving node abandons its join, which would delay the audit, and fetches nothing above its last body. While it is not drained, it completes that epoch once it is sealed, for the proof. | Following the chain: every successor of a quorum would have to send each new block back within a block interval. |
| Who is a named successor? | The connection that was dialed to its address. Others with its key are closed, and it is never trimmed. | Any connection with that key, which a copied directory has too. |
| Who votes? | [Every drawn peer](witnesses.md#witnesses-that-have-not-answered), from its dial. The target grows by two connections for each absent one, up to 512. | Only connected peers. |
| And `storage` nodes? | In a small network, over 40% of all known peers must pass, and most of those without that role. | Omitting them: liars would declare `full`. Making them fetch the tail: 0.3.0 would not, and a liar could plant it. |
| Who takes part of an epoch? | Full nodes, from a leaving peer, if the known peers are too few to save that epoch. | Every leaving peer's part: a liar could plant bodies that need a rebuild to delete. |

Among 120 honest nodes, 60 liars and 640 dead addresses (`deletions_end_in_hostile_network`, four contended cores), default drains first took 9 to 242 s. The
slow ones waited for a toured proof of shards, and for scheduled audits, whose visits replace the drawn successors. A leaving node now keeps its connections
for that proof, and runs only the audits that it needs.

## Limits

- An audit counts a slice that was copied under manifest keys after one true droplet. A stolen key can thus make it overestimate, and release the leaving
  node's slice [if that is a copy too](bugs/key_copies_release_slice.md).
- A restart of a successor restarts its readback, since its disk may be older. So does a reconnect of a drawn one, or of one without an address record.

- **No loss bound under 112 nodes.** If each of `n` nodes stores 1.5% of history, 60% of them store `0.009 n` of it, which is less than the history
  for `n < 112`, with any code. Such a network must exceed the 1.5%, and does: each node keeps every offered unsaved epoch raw. What no disk has room
  for raises `tail_alarm`, and keeps a drain from ending.
- A challenge shows possession at one time. A successor can delete the data later. One of 0.2.0 can lose its last minute of bodies in a power loss.
- A 0.2.0 peer keeps a sample for the 30 s of its challenge, also if the sender has begun to leave since. That is an ordinary departure
  just after a proof, which the 40% covers.

## As built: the drain

The node is durably marked as leaving, also across restarts. It is not ready, answers `POST /v1/blocks` with 503, and counts as nobody's holder or
successor. Of two nodes that drain to each other, at most one therefore succeeds.

It seeks a new proof for each raw epoch. The successors fetch the other epochs, the unsealed tail and the raw certificates. Once they announce the
bodies, the node stops serving its peers and reads the data back. A successor counts only while it stays connected.

| Successors | Who must pass | What each sends back |
| --- | --- | --- |
| Up to 16 named ones | All | Everything |
| None named | Most of the known peers, also counting those that are down, or 16 dialed subnets and more if some fail | A sample of a few MB, or everything if only one peer claims it |

Name successors in a small network, where retired nodes soon outnumber the others. A successor syncs its disk before it sends anything back.
A node of 0.2.0 can be a successor, but syncs only once a minute, so wait that long before you delete the directory. It does not fetch an
epoch that it once found saved.

| The successor | What to do |
| --- | --- |
| `is not connected` | Name its `--listen` address, and make that port reachable. |
| `is no successor` | Name a node that stays, and runs 0.2.0 or later. |
| `lacks N bodies`, and N does not fall | Check its `tail_alarm` and its disk space. |
| `has yet to send back ...` | Wait. It is uploading, or still fetches certificates. |

## As built: slices

The node's slice needs no successor for an epoch that it holds raw, or that an [audit](../docs/monitoring.md#coverage) during the drain has estimated
to be saved. Such a departure is one of the 40%, so watch `coverage_margin` if the network shrinks.

For any other epoch, as after an `import` on too few nodes, a named successor must have the same slice id, and send all those slices back:

1. Read `slice_id` from the node's status.
2. Start the replacement with that `--slice-id`. In a network of under 86 slices, `import` the archive with that id first.
3. Name it as a `--successor`.

A drain does not protect unsaved history against nodes that fail, so keep the archive until
`verify --archive` exits 0.
