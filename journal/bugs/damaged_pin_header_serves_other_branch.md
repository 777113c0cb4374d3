# A node served the abandoned branch if its header at the pin was damaged

- **Found by:** a model tester (clients, leads, operator's tools and long histories).
- **How it showed:** a node on the abandoned branch had one flipped bit around the pinned height. It started with the pin of the other
  branch, and returned its own blocks with 200.
- **Cause:** a pin below the tip counted as linked unless a readable header contradicted it. So did a `clear-fork --pin` within damage or a
  lost tip.
- **Fix:** a pin is unlinked until an intact header, the durable tip or an append has shown that the chain contains it. `blobs/linked-pins`
  records that once the durable tip has passed the pin, so later damage stops nothing, and neither does a lost tip file. Headers that end at
  the pin and contradict a held block stop the node.
- **Cost:** a node whose header at the pin is already damaged at its first start with that pin, or with this release, serves nothing until
  the header is restored. One small file.
- **Rejected:** making the pin an anchor within damage. A batch that ends at it would then be stored below the intact headers of the other
  branch.
- **Tests:** `new_pin_in_damaged_headers_is_unlinked_until_they_are_restored`, `abandoned_branch_with_damage_at_the_pin_is_never_linked`,
  `new_pin_below_a_lost_tip_of_another_branch_is_unlinked`, `checked_pin_stays_linked_after_its_header_is_damaged_or_lost`,
  `checks/regressions/damaged_pin_header_serves_other_branch.py`.
