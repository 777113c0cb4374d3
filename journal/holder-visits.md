# Proofs through short visits

## Problem

After each seal, every node raised its outbound target to 400 and held those connections until it had a proof. With 75% of the nodes undialable, 107
inbound slots exist for each node, so each dial evicted someone who dialed again. An undialable node made 3,800 dials for one seal in
`seal-connections.toml`, and home routers fail at 150 to 2,000 flows.

## Design

A *tour* dials the address book in the dialer's order, 32 addresses at a time. One visit collects a sample for each epoch that needs a proof. A visit is
closed only when its socket is needed, so a network of up to 60 dialable nodes stays connected, as before.

The proof must be no weaker than that of 400 simultaneous connections:

| Risk | Answer |
| --- | --- |
| Visiting only distinct ids would take 200 dials, and hide the duplicates that the rule charges for. | Addresses are drawn regardless of their ids. That takes about 265. |
| A duplicate that sends no sample is disconnected, and forgotten. | The tour keeps the claims of the visited peers. |
| Samples accumulate from a network that never had enough holders at one time. | A challenge still expires after 30 s, unless addresses wait for their visit. Only that extends it, to at most 10 minutes. A key counts once. |
| A holder is asked again until it gets a range that it has. | Each slice keeps its range for the whole challenge. |

The tour replaces two rules that dropped duplicates and random peers to make room. A tour that fails is repeated after 30 s, doubling to 10 minutes, or
at once for a new epoch or when new holders make the claims suffice.

Cancelling a stalled dial was planned, and is not needed. It leaves the window after two seconds, and its socket closes after five.

## Defects found by the tests

- A restarted tour closed the visits that had stayed open, as timed out, before it had asked them. They now start anew.
- The search for a newer tip dropped peers that were sending a response. The target of 400 had hidden that on every node with a raw epoch.
- A visit's hello has no record, so that the holder does not dial back. A holder that dialed its visitor meanwhile erased the visitor's record from its
  address book, and deferred the address for a minute. One simulated node of 90 then never pruned. The connection now takes the book's record.
- The progress of a challenge was reported only for archives. The simulator's liveness check reads it, and failed fuzz seed 157.

## Results

Simulated with `--tick-ms 5 --max-address-count 512`, one run each. The scenarios give every holder a distinct id, so 200 samples suffice.

| Scenario | Dials of an undialable node |
| --- | --- |
| `seal-connections.toml` on 6f1e2f3 | 3,800 |
| Its first 70 s, with tours, and with address books that hold only confirmed addresses | 228, the first ten connections included |
| The whole run, after which no node holds the epoch raw | 251, with at most 61 sockets at one time |
| 260 holders, a window of about ten epochs, and 25 seals 4 s apart | 74 for each seal |

In that run one dialable node of 400 rebuilt the sealed epoch from droplets, with 230 sockets. Its trace showed why: the response to a cancelled request
for the epoch's last body took 6 s, and arrived after the prune. That one body made the epoch partly raw, and only a rebuild and a new proof delete
such a part. The node now discards a cancelled response for an epoch that is saved and whole or pruned, and the run passes `--max-socket-count 64`.

## Audits

An audit raised the outbound target to 400. Under `--max-connections 128` it never got past its first 72 holders: a node behind the router of
`checks/routers --flows` raised a false alarm, "148 claimed" of 330. Audits and censuses now share the tour with the challenges, and add 64 sockets.

| Difference from a challenge | Answer |
| --- | --- |
| A sample is verifiable only once the peel has reached it, and only 8 are requested at once. | The audit *holds* the visit of a pending holder, so about 100 wait for the peel. If none is verifiable, they time out like other visits. |
| A holder may reconnect. | It keeps its candidate, with its sample and its refusals. |
| The audit of a small network also finds the only raw copy of an unsaved epoch. | Visits to peers that offer one stay open, and do not count against the limit. Liars can thus add up to 133 sockets. |
| Its result may start a repair or a fetch. | Its visits are trimmed like other connections, 10 s after its end. |
| Most holders may be busy. | It stops dialing at 400 holders without a sample. |

That replaces the rule that dropped an audit's late holders, at most twice. In `audit-connections.toml` (`--tick-ms 5`, one run each), three
joiners had proved their epoch after a median of 37 s and at most 60 s before, and 43 s and 48 s with the tour. With `--max-connections 128`, none
had within 70 s before; with the tour, the median is 41 s and the worst 57 s.

## Certificates, repairs and clocks

These raised the outbound target to 400, and a draw of clocks to 128. Each now states its `VisitNeeds`, and one tour serves them all. A user that
needs the visited peers again waits until the tour has reached every address, since a restart for each read would keep an audit from its last holders.

| User | Sockets | What outlasts a visit |
| --- | --- | --- |
| A proof of shards | 64 | The witness, whether or not it responded, for 10 minutes. A key counts once. |
| A read, adoption, verification or audit of shards | 128 | The shard. Up to 16 holders of raw certificates stay for the fallback. A read replaces no visit while the awaited peers suffice, so the next interval finds the same holders. |
| The search for a missing certificate | 128 | Nothing. It repeats every 10 minutes. |
| A repair | The audit's, and the holders that its peel dials | The audit's live slices select the rarest symbols. It sees the repair droplets of at most 112 holders, and [the anchor hardly matters](repair.md). |
| A draw of clocks | 64 | The vote, as before |

With 210 scripted holders, a third of them lying (`durability/visits.rs`), a proof and a read each held 208 sockets before, and now stay within 64 and 128.

- The old proof replaced silent witnesses as suspects, which removed them from the total. So 112 holders among 240 witnesses passed as a majority. A
  visited witness now stays; for standing connections, see [below](#silent-witnesses).
- The first version described a witness after its connection had closed, and so found none permanent. No proof succeeded.
- The first threshold for a backlog was 16 intervals. A raw window of six hours has 17, so every following node would have had one.
- A failed proof first repeated its tour with a backoff. In `differing_certificates_never_pruned`, 2 of 141 nodes had then pruned after 120 s, on four
  contended cores: variants converge by one exchange for each failure. The node now keeps standing connections from a failure to the next success,
  and all 141 prune. Each downloads 74 MiB, against 59 before the tour (one run each).
- A node's first proof first used the tour too. It follows an import or a join, while peers still start and an audit holds visits, and costs a handshake
  for each holder where the nodes used to share one mesh. In `lower_coded_claim_is_denial` on four cores, 95 of 205 nodes had pruned after 120 s.
  The first proof therefore keeps standing connections, and that script
  passes in 128 s. So only scripted holders test a toured proof that succeeds at once.
- `certificates_over_the_cap_are_coded_and_survive_a_40_percent_loss` still timed out in two of three runs. The cause was the [precedence of audits](audit.md#holders-that-leave-during-an-audit);
  without it, four of four pass in 49 to 56 s. That precedence may also have caused the failure above, so the toured first proof is worth another trial.

## Silent witnesses

With standing connections, a node replaced the witnesses that did not answer, and they left the total. A review by a model found it, and a test confirmed it: with 112 holders among 240 witnesses, the node
replaced its raw certificates by a shard within 14 s.

| Option | Result |
| --- | --- |
| Replace no silent peer during a proof | The test passed by luck. Silent connections also close for other reasons, and 98 of 219 were left. |
| Count a witness that closed with an unanswered request, for 10 minutes and across retries | Chosen: `replaced_witnesses_stay_in_the_total_of_a_first_proof_and_its_retries`. |
| The same without an expiry | Not built. Nodes that have left would keep a long backlog from ever being pruned. |

The expiry let liars pass after 10 minutes, and [another rule](witnesses.md#witnesses-that-have-not-answered) has replaced it.

## Not ported

| Work | Outbound target | Why |
| --- | --- | --- |
| The certificates of over 64 intervals, after a join or an import | 400 | A tour serves 8 intervals, so 55,000 would take 1.8 million dials. |
| `verify --archive` | 400 | The same |
| The first proof of shards, and those after a failed one | 400 | See above. Under a lower limit, these three [use the tour](bugs/connection_limit_keeps_certificates_raw.md). |
| The rebuild of a missed or damaged epoch | 400 | A peel needs about 125 slices at one time. |
| A drain without named successors | 128 | Only connected successors count, by design. |
