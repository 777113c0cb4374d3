# The start of a cleared branch replaced a lost tip

- **Found by:** a model tester.
- **How it showed:** the cleared evidence named heights 520 and 529, and one bit of `headers/tip` flipped. The node followed a peer with the
  abandoned branch through 527, and served those blocks. The held chain then halted it again.
- **Cause:** headers beyond the tip were compared only with the last block of the evidence, and by `import` with none.
- **Fix:** the node and `import` refuse a batch that has either block.
- **Cost:** `import` lists the data directory once for each 256 blocks.
- **Left:** a part of that branch that ends below both blocks [cannot be recognized](cleared_fork_halts_again.md).
- **Tests:** `start_of_a_cleared_branch_does_not_replace_lost_headers`, `checks/regressions/cleared_branch_replaces_lost_tip.py`,
  `checks/regressions/cleared_branch_imported_into_damage.py`, and the expected failure
  `cleared_branch_below_its_evidence_does_not_replace_lost_headers`.

Closed by [hash links to the pin and the durable tip](../pinned-block.md#anchors).

## A tip that was lost before the upgrade

The migration then knows the header count, but no id to link to, so any certified branch replaced the tip and its bodies, as in 0.2.0
(`fork_replaces_tip_lost_before_upgrade.py`). Each header above the last anchor and below that count must now match what has survived at its
height: the four bytes of its id that 0.2.0 recorded for 1,024 blocks, its body, its certificate, and the ids of epochs and bundles. The
check is in the store's append, so it covers peers, POST, `import` and mounts, and it runs before anything is removed.

A contradiction is refused without a halt or a ban, since the directory cannot name the held block, and its data may itself be stale. A pin at or
above that height overrides the data. Treating the last four bytes as an anchor was rejected: they can be ground with 2^32 attempts, whereas
the bodies cannot, and earlier releases have none. A height of which nothing has survived is that of a replaced disk.
