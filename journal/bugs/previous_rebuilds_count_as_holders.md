# Running `rebuild` commands of 0.1.0 counted as holders

- **Found by:** a model that tested the fix of [rebuilds_count_as_holders](rebuilds_count_as_holders.md). Another rejected the first
  argument that no safe fix exists.
- **How it showed:** 60 nodes kept an epoch raw. 185 `rebuild` commands of 43f87ef ran at once, all nodes pruned, and the epoch was lost.
- **Cause:** that command starts the same node as `cistern node`, with the same hello, announcements and responses.
- **Fix:** it differs only in that it exits: 10 s after it is complete, or after 10 minutes without progress. So a peer without bit 2 in
  its hello counts toward a deletion only once it has announced all its slices for 11 minutes. This *probation* continues across
  connections, and starts again when the peer restarts or falls behind. Until its end the peer counts only as a duplicate. Challenges,
  rebuild proofs, certificate shards and `verify --archive` use this rule, and so does [an audit](previous_rebuilds_pass_audits.md) before it
  marks an epoch as saved. Alarms count the peer at once.
- **Tests:** `peers_of_the_previous_release_cause_a_prune_only_once_they_outlive_a_rebuild`,
  `probation_of_a_peer_continues_across_connections_but_not_across_its_restart`, `duplicates_of_the_previous_release_count_at_once`;
  `checks/regressions/previous_rebuilds_count_as_holders.py`.

## Cost

Where the upgraded peers alone do not save an epoch, a node keeps it raw for up to 11 minutes longer, and keeps its 400 connections
meanwhile. That is one more epoch at 35 GB a day. It recurs after each restart, and in a large network until the node has met most of
its address book. `verify --archive` takes 11 minutes longer in such a network.

## Rejected

| Rule | Why not |
| --- | --- |
| Count no peer of 0.1.0. | An upgraded node prunes only once it knows 265 other upgraded ones. Its address book has a tenth of a network of 40,000, so the first 2,600 nodes would each fill their disk at 35 GB a day. |
| Count no peer on an ephemeral port. | `rebuild` takes `--listen`, also from a node's configuration file. |
| Count a peer whose record is old. | A rebuild of 14 TB runs for hours. |

## What still counts

A command that holds all its slices and keeps running for over 11 minutes: it has an `--until-height` far beyond the tip, or its consumer
has paused. It stores and serves like any node meanwhile, and its exit is one of the departures that the 40% cover.
