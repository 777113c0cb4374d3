# A certificate schedule

## The problem

No header commits to a certificate, so a node could not tell a block without one from a block whose certificate it had not
received. Release 0.2.0 delivered such a block once enough peers *denied* having one. That turned silence into absence, and each
local fix added a budget: for a subnet, a minority, lower weights, shards, further witnesses, unheard seeds and new batches. Four
wrong answers stayed open ([a paused holder](bugs/omission_lasting_pause.md), [a continued file](bugs/node_continues_incomplete_output.md),
[stripped batches](bugs/backlog_lying_neighbor.md), [a spent budget](bugs/liar_spends_lower_weight_budget.md)), and every longer wait
was a new stall ([a slow holder](bugs/omission_slow_holder.md), [departed claimants](bugs/restarted_follower_forgets_holders.md)).

## The choice

The genesis file declares which heights have a certificate. A block waits for that certificate without end, and for nothing else.
`omission.rs`, `omitted.rs` and `new_batches.rs` (669 lines) went, with the answers in `sync.rs`.

| Question | Options | Choice |
| --- | --- | --- |
| No table | Checkpoints only, or every block | Every block. The first silently drops the certificates of a dense ledger, as 9c8b573 did. |
| Header sync | Refuse a batch without its scheduled certificates, or ignore the schedule | Ignore it. Nodes with different tables must not ban each other, and complete segments carry no optional certificate. |
| An unscheduled certificate | Refuse it, keep it, or keep it at the tip | At the tip, since a POST must end in one. It has its own kind in the open segment and is in no summary. A filter on reading would have dropped those that 0.2.0 stored there, and a listed one would be fetched by peers and then count as lost. |
| First-hand heights | In the superblock, or in a blob | A blob, since a ledger that alternates between nodes gives any number of ranges. Its loss only causes refusals. It costs one write for a POST with an uncertified block, and only without a schedule. |
| Blocks from before the upgrade | First-hand at once, or once the node has its peers' certificates | The second. A joiner of 0.2.0 was ready before it had certificates and recorded nothing of it, so its directory looks like that of a sparse ledger. Only [announcements](bugs/upgraded_joiner_omits_certificates.md) confirm that, once, and a schedule overrides them. |
| An existing output file | Check it at each start, or record the check | Record the schedule's hash in the file's checkpoint. The check costs a read for each record whose certificate is coded. |
| Peers of 0.2.0 | Announce `Syncing` while a certificate is missing, or claim it like a lost one | Claim it. One certificate that nobody has would otherwise keep every node `Syncing`. The bounded `Syncing` of a backlog stays, since a node without a schedule cannot know what it lacks. |

## What failed

- With the budget for shards deleted, a read got 503 after 35 s while 64 shards were still arriving 0.9 s apart. Pausing the
  timeout during a search delayed a true 503 past 40 s. The timeout now only awaits the end of the first search.
- The index of a peer with fewer certificates was renewed for each new query. There are no queries now, so it is renewed when that
  peer's weight changes. Otherwise its only certificate would be found by the scan of one such peer a minute.
- A refused output kept its epochs decoded, so a joiner without a schedule stored 1 of its 11 slices. Marking it a slow consumer did
  not help, since the output is never preempted. A refused stream now holds no epoch (`refused_output_stores_history.py`).
- Four scripts that post stripped records to the node under test failed without a schedule, because that node then knows the
  blocks first-hand. They restart it with the schedule.
- A table with one range lost its `offset` when it was written in the short form, which 75 tests on processes showed.
- `certificate-schedule` continued a dense chain with one recent gap as `interval = 2`, and said nothing. A stricter inference would
  fall back to 256 and keep even fewer, so the command now counts the recent certificates that its last range omits.

## The simulator

It had no optional certificates. With `certificate_interval` it now stores them as runs of heights, liars strip them from header
batches, and a delivery without a scheduled one is a violation. Half of the fuzzer's fault cases certify every block. It codes
none, so shards are tested on processes and in the protocol harness.

## As built: blocks without a certificate

A block that lacks its scheduled certificate is unavailable: after 5 s if no peer claims it, and otherwise after 35 s in which no
awaited certificate has arrived, or when the search for its shards has failed. A read then answers 503, `rebuild` exits 3 at its
timeout, and the output of `node` keeps waiting. Neither command continues an output file that lacks such a certificate. Each
exits 1, names the offset at which to truncate the file, and leaves it unchanged.

`--allow-missing-certificates` delivers blocks with the certificates that the node has, and continues any such file.

## As built: without a schedule

Every block then needs a certificate, which suits a ledger that certifies each one. The nodes of any other ledger still accept,
follow, store, serve and prune, and keep each certificate that they get. They return a block that has none only if they know it
*first-hand*:

- It was posted or imported to that node.
- Its data directory held the block before the upgrade from 0.2.0 or earlier. The node may have been joining, so this counts from
  the first time that no peer claims more certificates, and every seed has announced the blocks with no more. No timeout or vote
  replaces an answer, so remove retired seeds from `--peer`. A node without `--peer` needs none if its address book is intact
  and records no seed, or if it has neither a book nor a saved epoch. A new certificate of such a block starts the wait anew.
  This rule has an [open bug](../docs/known-issues.md#wrong-answers).

Any other such block is unavailable, with a message that names the remedies. `next_height` covers only certificates that the node
was given, and `saved_height` none. `history_verification` is `incomplete` while most dialable peers claim more certificates, and
while a minority's claim is under 25 s old or keeps yielding some.

## As built: limits

- A block can have several valid certificates. The network keeps at least one, and nodes may return different ones.
- Whoever alone holds a scheduled certificate can withhold its block.
- A damaged record of an output file cannot be repaired in place if it had an unscheduled certificate. Truncate the file there.
- Nodes of 0.2.0 deliver a block once most peers deny its certificate. A node with a schedule claims those that it still lacks.
