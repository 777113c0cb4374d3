# A drain omitted copied slices while `slices/` was hidden

- **Found by:** a model that attacked the first fixes of the drain. Release 0.3.0 has it too.
- **How it showed:** ten of 92 volunteers restarted with an empty `slices/`, and all were drained within a second. History could then not be rebuilt.
- **Cause:** a lost slice was inferred from the marks in the superblock, and a copied slice has none. Its manifest is in the same directory.
- **Fix:** a missing slice is unknown, not absent. Each sealed epoch without one needs an audit, or a successor that announces it raw or with the same id.
  The announcement suffices, since the node has nothing to compare, and a named successor or one peer of a quorum is honest.
- **Rejected:** a record of the held slices, which an upgraded directory would lack.
- **Cost:** a node that leaves during its rebuild of unsaved history needs such a successor too.
- **Tests:** `absent_slice_may_be_hidden_and_needs_an_audit_or_a_successor_with_its_epoch`.
