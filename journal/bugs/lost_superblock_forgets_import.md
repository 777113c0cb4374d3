# A lost superblock ruled out an import

- **Found by:** a model that read the code.
- **Cause:** a derived superblock had `has_imported` false, so the node never rebuilt its unsaved imported epochs.
- **Fix:** it is true if the directory has slices.
- **Cost:** such a node may rebuild unsaved epochs that it did not import, as one of an earlier release does.
- **Test:** `lost_superblock_does_not_rule_out_an_import_of_the_slices`.
- **No bug:** the same reader noted that only 1,024 ranges of saved marks are stored. That [bound](../superblock.md) repeats proofs and releases nothing, as
  `fragmented_superblock_is_bounded_without_releasing_more_or_requiring_less` asserts.
