# A repeated `import` refused blocks that a later file replaces

- **Found by:** a model that tested the operator's tools.
- **How it showed:** A command that exits 0 on a new directory exited 1 after an interruption.
- **Cause:** an uncertified record that differed from a stored header was an error at once. `sign-manifests` kept the
  first copy, and so refused the same files.
- **Fix:** the mismatch is an error only if a certificate follows it, or if no later input replaces it. `sign-manifests`
  replaces uncertified blocks too. It signs an epoch of its files only once a certificate covers the last block, or the
  files have ended, because abandoned blocks can seal an epoch.
- **Cost:** with files, `sign-manifests` also holds the blocks up to the next certificate in memory: at most 255.
- **Tests:** `epoch_that_abandoned_blocks_seal_is_signed_with_their_replacements`,
  `abandoned_blocks_below_the_stored_tip_are_accepted_only_if_a_later_input_replaces_them`,
  `collector_replaces_uncertified_blocks_of_another_branch`,
  `checks/regressions/import_repeat_refuses_replaced_tail.py`.
