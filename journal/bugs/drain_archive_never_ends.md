# The drain of a node with `--archive` never ended

- **Found by:** a model that attacked the first fixes of the drain. Release 0.3.0 has it too.
- **How it showed:** after `verify --archive` had exited 0, the drain still waited for a successor to fetch the archive's bodies.
- **Cause:** only a new proof released raw bodies, and an archive proves each epoch once.
- **Fix:** the drain's audit releases the archived epochs that it finds saved, except bodies that are also in the data directory. The drain permits no deletion
  of the archive's files, so an estimate suffices.
- **Cost:** one audit.
- **Tests:** `archived_bodies_need_no_successor_once_an_audit_finds_them_saved`.
