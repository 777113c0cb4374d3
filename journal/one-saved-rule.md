# One rule for "saved"

**Problem.** Three rules decided what a node could delete or need not keep: a challenge (200 verified slices), an audit's
estimate (stored as a mark that later permitted deletion), and a rebuild (128 *claimed* slices, with no subnet cap). Ten
nodes that reinstalled beside one host with 140 identities lost an epoch through the third. So did a flipped bit, which
made a raw epoch partial and therefore prunable after any rebuild.

## The threshold

Worst bound over 220 to 1,000 nodes (`cistern-durability nodes`). Slice joins are modelled as draws among 512 ids, since
two draws hit a given held id at most twice as often.

| Rule | Random ids | Slice joins | Cost |
| --- | --- | --- | --- |
| 200 distinct | 7e-3 | 0.65 | |
| 220 distinct | 9e-11 | 7e-2 | 200 nodes with distinct ids never prune |
| 280 distinct | 2e-30 | 8e-11 | The same, up to 279 |
| **200 + duplicates, at most 300** | 1e-22 | 1e-23 | Random ids prune from about 265 nodes |

For any distribution of up to 100 duplicates, one more slice for each gives at most 1.6e-11. Two thirds of a slice, which
keeps 120 survivors, looked sufficient and is not: 4e-9 at 40 duplicates and 0.2 at 80, because the adversary has more
subsets to choose from. Without the limit of 300, liars on one id would stop all pruning. With it they can do so only
where honest nodes have fewer than 300 ids, and that costs disk space, not data.

## What a joiner keeps

| Option | Outcome |
| --- | --- |
| Write every rebuilt epoch that has no proof and that a peer claims raw | Not built: many rebuilds verify fewer than 200 holders, so one false claim would make every joiner write. It also misses slice joins. |
| **Fetch it from the peers that offer it**: at once if most subnets do, else after an audit found no proof | A false offer writes nothing. In 8 simulated scenarios, time to ready was the same to 0.01 s. |
| Draw all 8 uniformly among those | Built first. With 14 unsaved epochs and 10 nodes that reinstall in turn, an epoch was lost in 2 of 2 runs: once half or fewer offered it, nobody drew it. Half of the budget now goes to the rarest. |
| Prove a partial raw epoch by an audit | Not built: it takes minutes and 0.4 epochs of download. Completing it from the decoder costs one write, and repairs damage. |

A proof first stayed valid for 60 s after its prune, which would have deleted blocks posted to restore a lost epoch. The
prune now consumes it.

## False alarms

| Cause | Change | Result |
| --- | --- | --- |
| One candidate for a whole private /24, so no peel | A cap for each host. No cap would let one host save an epoch; a cap of 1 counts 8 hosts as 8. This lost data, and was [removed](witnesses.md). | 480 processes on 8 addresses: no alarm, all saved |
| Late responses counted as failures, and the late requests left the window, so more piled up | They stay in the window and are accepted | 270 processes, `--download-limit 8Mbit/s`: 260 verified, 0 failed, in 78 s |
| The audit ended before deferred dials and slow announcements | It waits up to 60 s for them | 64 simulated nodes, 24 at 1 Mbit/s: the first alarm came at 8 s, at 46 s with the previous change, and now never |

For the last, the first guess was that the audit's own queue made handshakes time out. Limiting that queue to 1 s moved the
alarm from 46 s to 45 s, and was removed.

Saturated uplinks still made hellos time out, and a holder that could not be dialed did not count. Dial failures now have a
kind. 64 simulated nodes that audit every 20 s, for 300 s:

| Slow uplinks | First alarm before | After |
| --- | --- | --- |
| 24 at 0.1 Mbit/s | 18 s | None |
| 24 at 0.1 to 1 Mbit/s | 58 s | None |
| 63 at 0.1 to 1 Mbit/s | 106 s | None |

Excusing every timeout would hide hosts that lose power, and liars could raise a mean round trip, so the local link counts as
saturated only if the *fastest* recent hello was slow. Hung hosts were first excused for 16 failed dials, which 9 audits did
not reach, since an idle node redials rarely. The limit is now a time.

## Mutation testing

```sh
cargo mutants -p cistern-protocol -f 'crates/protocol/src/durability/*.rs' -f saved_rule.rs -f raw_budget.rs -f proofs.rs -f '**/state/holders.rs' -C --test=protocol
```

Of 185 viable mutants, 31 survived the first tests and 16 the second; none was in `saved_rule.rs`. Four risked data. Pruning
without the own slice, and carrying holders over to the next archived epoch, died in the second run. Applying a slow check to
the next epoch's challenge, and crediting a slice announced after the sample, were closed afterwards and checked in a run of
those functions alone.

The other 14 change
timing, batching, which peer is replaced or whether an archive check fetches headers, or count fewer holders. `coverage/`,
which can delete nothing, was not mutated.

## As built: the rule

A holder is *verified* if it can be dialed and sent a correct sample that it did not choose. An epoch requires
`min_saved_slices` (200) distinct slices, plus one for each holder of a duplicate id, up to 300: about 265 nodes with
random ids. A running `cistern rebuild`, an embedded node with `is_temporary`, a [leaving node](../docs/retiring.md) and a peer of 0.1.0 serve
droplets but are no holders.

With more than 100 duplicates, or with some that are no longer connected, the node computes the [loss bound](../docs/durability.md#loss-bound) for the ids of
all holders that it has reached. The worst 40% loss must also leave 120 ids. Random ids pass at any network size. Where that check fails,
as with many copies of one `--slice-id`, every two duplicates past 100 require three more slices.

| Honest nodes with random ids | Subnets on one id that can stop pruning (median) |
| --- | --- |
| 400 | 115 |
| 1,000 | 490 |
| 1,400 or more | Over a third of all |

Beside a third of liars on one id, a node must reach about 2,000 peers before it prunes, which takes minutes.

A disconnected holder outweighs duplicates for an hour. After that, after a restart of the node, or if it was behind, it is
*unconfirmed*: the check must pass with it and without it, until a dial confirms it or fails.

| Verdict | Condition | Effect |
| --- | --- | --- |
| Saved | The verified holders suffice. | `saved_height` advances, and the node prunes. |
| Unknown | Unverified claims would suffice. | Raw copies stay. |
| Not saved | Even all claims do not suffice. | Raw copies stay, and nodes without one raise the [alarm](../docs/monitoring.md#coverage). |

Each deletion takes a new proof for that epoch, from a rebuild or from a challenge of 256 bytes a holder. A damaged or
partial raw epoch without a proof is completed.

A challenge visits the known addresses, 32 at a time and within 64 outbound sockets. One visit serves up to 32 epochs. Samples count for 30 s, or
for up to 10 minutes while addresses wait for their visit. Failed tours are repeated after a delay that doubles from 30 s to 10 minutes.
A sample is discarded when a drain starts, or when its sender announces that it is temporary, provisional or on another slice.

## As built: address caps

| Addresses | Holders that count |
| --- | --- |
| An IPv4 /24 or IPv6 /48, public or private | `--max-holders-per-subnet` (1) |
| An IPv4 /16 or IPv6 /32, except loopback | 8 times that |

A network within one site therefore prunes only if you raise that flag, on every node. Where only the caps prevent pruning,
`tail_alarm`, `coverage_alarm` and `verify --archive` name it. It applies to every subnet, a liar's too, and also to the votes
on clocks and [certificates](../docs/certificates.md#without-a-schedule).
