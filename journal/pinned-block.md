# A pinned block, and a trusting period

## Problem

The open bugs about forks had two causes.

- `clear-fork` remembered blocks of the branch that was *abandoned*. No finite list names every other branch, so
  [each rule for the rest](bugs/cleared_fork_halts_again.md) either halted twice on one fork or missed another.
- A certificate counted as proof that a header belongs to the held chain. After a fork it is not. Recent ids, bundle ids,
  stored certificates and raw bodies each [narrowed that gap](bugs/fork_replaces_damaged_segment.md), and none closed it.

## Anchors

An anchor is a block whose id the node knows without its header: a pin, the durable tip, the end of a sealed epoch or of a damaged
range. Below an anchor, a header is stored only if it is that block's ancestor. The options were compared by argument.

| Option for peers | Result |
| --- | --- |
| Stage ascending batches in memory until they link, as for retired validators before | Rejected. A contradiction does not show who lied, so it discarded everything and banned nobody. Within an epoch that cost seconds. Below a pin at height 14 million, any liar restarts the download. |
| Stage them on disk, one file for each branch | Rejected. Leaked keys sign any number of branches, and only a timeout could drop one that never reaches the pin. |
| Descend from the anchor, keep the batches, and replay them | Rejected. Ids do not commit to certificates, so a false one shows only in the replay, long after its sender could be blamed. |
| Descend, keep one id for each checkpoint and handover, then sync as usual | Chosen. Each response is proven true or false on arrival. It downloads those headers twice: 44 more bytes a block, beside about 12 KB of slice for a block of 1 MB. |

`pin_beside_long_range_fork.py` with 512,001 blocks of 64 bytes, in the dev profile on four shared cores, rebuilt in 10.2, 8.8 and 8.4 s
with a pin and two forged seeds, and downloaded 80 MB. Alternate runs with neither took 9.7, 8.1 and 8.7 s, and 56 MB. With 10,241
blocks and a pin it took 1.6 s.

A truncated response is legal, and links nothing in the descent. The first plan halved one shared range length after each, which would
have let a fast liar hold everyone at one header a round trip. The length is now per peer, and no request waits for such a peer.
The first build still stalled beside a sole truncating peer: the fetch engine sends an overdue need to any peer, whatever its caller has excluded.

A ledger and an archive only ascend, and are no adversaries. A POST stages its headers in an unnamed file and gets 409, and an `import`
reads ahead. Neither survives a restart. So an `import` that ends below an anchor fails, where it used to restore a part.
The first build overlooked a tip file that is intact but detached by other damage. It can have the only copy of the newest headers, so nothing
could link, as `damaged_epoch_log_overwrites_tip.py` showed. Its headers are anchors now.

The evidence of cleared forks, the comparison with stored data, the peers' pending headers and the confirmation by a current certificate
are deleted. Epoch ids and bundle ids stay: they protect a directory that has lost its superblock too, or whose `headers/` was replaced.

## Which block `clear-fork` pins

Pinning the tip would hide every later fork that starts below it. The lowest held block that the other branch is known to lack excludes
that branch and as little else as possible. The durable tip protects the blocks above it.

## The trusting period

[Two earlier attempts](bugs/fork_after_handover.md) showed that a fork by validators in office and one by a thief of their keys are the
same bytes. Only a declared period separates them. The default is 14 days: a partition heals, and a home node returns, well within that,
and it is little time to guard a key that may simply be destroyed at the handover.

| Clock | Result |
| --- | --- |
| The other branch's timestamps | The thief chooses them. |
| The held tip's timestamp | Every set is recent to a newcomer that passes it, and a chain that has stopped never ends the period. |
| The local clock | One that was reset to 1970 trusts every set. |
| The later of the last two | Chosen. A slow clock is corrected by the tip. A clock that is days ahead ends the period early, but that node also finds its tip days old, so it is not ready, and it still writes `fork-evidence.retired`. |

The period starts at the timestamp of the handover on the held chain. The node judges two sets: its current one, and the one at the first
differing block. A set in between that certifies only the continuation of an expired set's branch halts nothing.

## Proofs

A chain of handovers cannot show that a block descends from the pin: forged validators can certify the pinned header too, and after a
fork the true ones have certified both branches. Only the headers in between show it, so a proof carries them, up to 2^22.

That left out who may certify a block above the pin: [retired validators could](bugs/pinned_proof_trusts_retired_validators.md). No header
of the standard ledger commits to the validators in force, so only the headers since the last handover show that none came later.

| Option | Result |
| --- | --- |
| Require a certificate of the pin | Retired keys sign that too. |
| State the validators beside the pin | Short proofs, but published pins lack them, and they are a second value to get right. |
| Start the link at the last handover | Chosen. It needs no new field, and costs the headers of one term. |

## Limits

**A branch without the pin halts nothing.** The operator has declared that it is not the chain, so it cannot change what the node stores,
delivers or serves. A halt would ask for a decision that was already made, and whoever holds the abandoned branch could force it again
and again. A conflict above the pin whose ancestry is not shown is an unproven claim. A peer is asked for its header at the pin, and a
POST or an `import` is refused until it includes the first differing block. In no case is the other block accepted.

**A fork that no peer has shown halts nothing.** Until a conflicting certified header arrives, a slow honest peer and a liar that claims a
false tip have sent the same bytes. Waiting without a bound would let one liar veto every rebuild,
[which was tried](bugs/fork_slow_peer.md). The output is a certified chain, as it would be if that peer were offline, and exit code 0
never meant that no fork exists elsewhere. A pin in the genesis file selects the branch without any wait.

## Stale slices

The durable tip keeps a node on its branch, so no new stale slice arises. A directory in which 0.1.0 has already changed branches
[needs its own check](bugs/stale_slice_after_fork.md), and the disputes that repair it stay: no pin or hash link says anything about a file
that names no block.

Such a directory has an old slice and a valid manifest that contradicts it. So does a correct one beside a false manifest, and only the
epoch's bodies tell them apart. `stale_slice_after_upgrade.py` requires the first to withhold its slice with no peer present, and
`slice_is_kept_beside_a_false_manifest_and_beside_one_of_other_signers` requires the second to serve it, since one false manifest would
otherwise take an epoch from every node. No rule passes both. Serving costs one node a ban, and yields no false block.

A wrong guess was that 0.1.0 leaves a trace of the lost tip, so that only those few directories need withhold. In that script it leaves
neither `blobs/lost-tip` nor a copy of the damaged tip.

## An anchor that no peer has reached

The first build logged the pin once at the start. `not_ready_reason` said only that no block had been delivered, and a read of a held block
had no response after 75 s: the store had the block, and the protocol an empty chain. The reason now names the height, and the read gets 503.

A proof at a distance of 4,193,792 blocks from the pin has 184.5 MB. In one run of the dev profile on four loaded cores, `get --proof` took
4.1 s and `verify-proof` 1.2 s. At a distance of 256 it has 12 kB.

"No rule passes both", under stale slices, was wrong: [the headers decide](bugs/stale_slice_after_fork.md#the-headers-refute-almost-every-stale-slice) by slot 0.

## As built: pins

A pin is a block that the chain must contain. `clear-fork` writes one to the data directory. One in the genesis file also protects a
newcomer from a long-range fork, so publish a recent one. `cistern verify-proof` prints the id of a block.

| Case | Result |
| --- | --- |
| A branch that lacks the pin | It is refused, and halts nothing. |
| A fork that descends from the pin | It halts the node. A POST or an `import` must include its first differing block, and is otherwise only refused. |
| The held chain ends below a pin of the genesis file, or below a new `--pin` | The node delivers and serves nothing until headers link the two. |
| The held chain contradicts a pin | The command exits with an error that names both blocks, and deletes nothing. |

Below a pin or a lost tip, and within damage, a header is stored only once it links by hash to a block whose id is known.

| Source | Until the headers link |
| --- | --- |
| Peers | The node fetches them backward from the known block, and then again in order. It needs a peer that has that block. |
| POST | It gets 409 with an advancing `next_height`, which returns to the first missing body once they link. |
| `import` | It reads ahead, and buffers a pipe in the data directory. It fails if its inputs end before the known block. |

Meanwhile `not_ready_reason` names the height that the node needs, and the node continues by itself once a peer has reached it.

| If no peer ever will | Remedy |
| --- | --- |
| The pin is wrong | Correct it in the genesis file, or replace that of the directory with another `clear-fork --pin`. |
| No other node has the lost tip | Post or import the blocks through that height. |
| The ledger lacks that block too | Join with a new directory, and keep the old node running as its peer until the new one is ready. |

## As built: retired validators

Validators can halt a node for `trusting_period_s` after their handover, 14 days by default, so they must destroy or guard their keys
for that long. The period is measured by the later of the local clock and the tip's timestamp.

The other branch may have handed over to unknown validators. A node therefore bisects a differing chain for its
first certificate before it bans the peer, which delays a liar's ban by up to 10 s for each halving.

| That certificate is by | The node |
| --- | --- |
| Its current validators, or those of that height within their trusting period | Halts |
| Those of that height, after their trusting period | Logs an error, writes the first such case to `fork-evidence.retired`, sends its own headers to the peer, and bans it. Only a `rebuild` that lacked that height at its start halts, since either branch may have reached it first. |
| Anyone else | Bans the peer |
