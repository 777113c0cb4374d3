# The storage cap omits some files (open)

- **Found by:** a model that compared the documents.
- **How it showed:** guarantee 4 exempts only the unsaved tail and 1 MiB. The directory also holds unsaved certificates, those
  of over 64 KB each, damaged files, a decoder's scratch file, and the API's buffered request bodies and proofs.
- **Cause:** the first three may be the only copy of their data. The others keep memory within its limit, and are temporary.
- **Fix:** none was tried yet.
- **Test:** none.
