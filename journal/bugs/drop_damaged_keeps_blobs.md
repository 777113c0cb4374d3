# `verify --drop-damaged` leaves damaged blobs (open)

- **Found by:** a model that tested the fixes of `import`, by damaging random files.
- **How it showed:** a damaged `blobs/epoch-ids-0` remained after `verify --drop-damaged`, and after another `import`.
- **Cause:** not investigated.
- **Fix:** none was tried yet.
- **Test:** none.
