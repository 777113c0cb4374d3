# Unsaved history can exist only as slices (open)

- **Found by:** a model that compared the documents. It was not run as a loss.
- **How it showed:** guarantee 1 says that nodes keep an epoch raw until it is saved, but `import` keeps only a slice of each
  sealed epoch. With 86 to 199 importers, history can be rebuilt, but has no loss bound.
- **Cause:** a node [fetches unsaved epochs raw](slice_join_drops_unsaved_epochs.md) only if a peer offers them so, and its disk
  has room. Of those that a minority offers it keeps 8, so that one liar cannot fill its disk.
- **Fix:** none was tried yet. Until `verify --archive` exits 0, the archive is the raw copy.
- **Test:** none.
