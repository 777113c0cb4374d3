# Socket buffers have no cap (open)

- **Found by:** a model that compared the documents. No excess was measured on this release.
- **How it showed:** `--memory-limit` is described as a bound on resident memory and socket buffers, but only reserves a share
  for the latter.
- **Cause:** the node bounds its requests, and not the kernel's buffers, since `SO_RCVBUF` [would slow long paths](../memory-limit.md).
- **Fix:** none was tried yet.
- **Test:** none.
