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

## Not ported

Certificate shards, repairs and partly raw epochs still raise the outbound target to 400, and a draw of clocks or successors to 128. A proof of shards
takes a majority of the connected witnesses, asks holders again for data that it has dropped, and must blame the senders of a false bundle. It
deletes certificates, so its port needs the scripts of those rules. A drain counts only connected successors, by design.
