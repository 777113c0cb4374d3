# Blocks of the other branch were confirmed while the header at a new pin was damaged

- **Found by:** a model tester (attacks on the fixes for pins).
- **How it showed:** a POST got 200 and `import` exited 0 for blocks that extended the abandoned branch. The kept branch got 400.
- **Cause:** [the unchecked pin](damaged_pin_header_serves_other_branch.md) withheld reads, and only heights below an anchor needed a link.
- **Fix:** no header is stored above the tip until that pin is checked. A POST gets 409 with the first damaged height, and `import` names
  the pin.
- **Cost:** such a node takes no new block until the header is restored.
- **Tests:** `no_block_extends_a_chain_whose_header_at_a_new_pin_is_damaged`, `checks/regressions/damaged_pin_accepts_other_branch.py`.
