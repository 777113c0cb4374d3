# Inbound slots and confirmed addresses

## Problem

- Every new connection to a full node evicted a random idle one, which dialed again and evicted another.
- An undialable node advertises its address until three dial-backs have failed, about 15 s, and nothing retracts a record. Books
  therefore filled with such addresses. In `returning-small.toml` on 0.2.0, an undialable joiner made 2,907 dials for 76 dialable nodes.

## Leases

| Option | Result, by argument |
| --- | --- |
| Refuse at the limit | Idle liars fill every node once, and the network is closed. |
| Evict only expired leases | A liar reconnects before its lease ends, and takes the slot that it has just freed. The network is closed again. |
| Also end one lease a second, whatever its age | Chosen. A burst evicts at most the 160 expired leases, and then one a second. |
| A message with the time of the next expiry | Not built. The dialer would have to bound it, and its delay after a goodbye is such a bound. |

The decision moved from the TLS handshake to the hello, which has the capability and the first query. A dial-back ends before its hello, so
it no longer evicts anyone. The first build made 60 nodes with one seed of 8 slots miss their 4 s: a refused node got an empty
response and waited 4 to 8 s. A node with no peers now retries within 1 s after a connection that short.

On processes, `checks/regressions/inbound_leases.py` sends 90 nodes to a seed with 25 slots. In 20 s the seed evicted 4 admitted peers and refused 113 connections, and
all nodes got the chain. A crowd of 0.2.0 caused 73 evictions.

## A network with too few slots

On [500 machines](scale-runs.md#the-stampede-behind-routers), 2,000 joiners sought 400 peers each among 1,500 dialable nodes, which have 320 slots. The retry time of
4 to 8 s applies to one address, and a joiner knew 1,500, so each dialed 45 times a second. A holder completed 90 handshakes a second and admitted about 6.
The simulations had not shown it, since none had more joiners than a node has slots.

| Option | Verdict |
| --- | --- |
| 1,000 slots | Not built. They come out of the same memory as a joiner's outbound connections, pass what home routers track, and only move the size at which it happens. |
| Charge a refusal to the budget of dials | Not built. That budget is spent as it refills, so a refusal finds nothing to take. |
| A refusal takes one of the 480 dials in progress, and four return each second | Chosen. Without refusals nothing changes. Liars that refuse slow a joiner only after 480 refusals, and to 12 dials a second if they are a third. |

The test is `joiners_of_a_full_network_dial_about_as_often_as_it_admits_them`.

## Confirmed addresses

The first hop decides. An address that only its owner has named is withheld until a dial-back has reached it, which delays its spread by two
round trips. With 50 dialable and 150 undialable nodes that start together, a newcomer then dials exactly the 50
(`addresses_of_undialable_nodes_do_not_spread`). The bound on reported records only halves the speed at which other dead addresses spread: those
of nodes that have left, and those that 0.2.0 forwards.

A retraction of the record was rejected, since it would have to reach every book that the record has reached.

## As built: connections

- A node keeps few outbound connections at the tip, and hundreds for history. It rotates them, so partitions merge.
- A follower that is two bodies behind dials 24 peers for the next 2 minutes. Trimming keeps those that last supplied data.
- Dials are shared among the sources of addresses, and retried indefinitely with backoff.
- Another protocol version or genesis is refused; `dropped_peers` names the difference.
- A node has 320 inbound slots. Once they are full, half are protected: one peer of each subnet, the most useful and oldest first. The
  others are leases of 30 s. A new peer takes an expired lease, or one of a subnet that has two more than its own. Otherwise one peer a
  second is admitted, and the others get their addresses and dial again after 4 to 8 s. After 480 refusals, a dialer causes only four a second, and down to one if it has 10 peers and needs few more. A peer that runs 0.2.0 is always admitted.
- `--max-connections` bounds all connections and dials, of which inbound and introduced peers get two fifths.
- A ban applies to the key until a restart, and to its socket address for an hour.
