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
