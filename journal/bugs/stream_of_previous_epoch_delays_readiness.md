# Slow streams keep a node that has missed two epochs unready

**Open.** It is a regression from fbac5cc6, which stored the epochs of such streams and so [broke the storage cap](read_stores_archived_epoch.md).

- **Found by:** the model that made the last check of the promises.
- **How it showed:** a volunteer with 64 MiB and two streams of 1 MB/s up to the tip was 799 blocks behind after 30 s. fbac5cc6 was ready in 2.2 s. Every record was right.
- **Cause, from the code:** the store leaves an epoch to a stream that will soon need it, so its claim is only a lookahead. [The exemption for raw epochs](two_streams_delay_missing_slice.md)
  covers only the store's next epoch, and the stream's own lookahead has no memory beside the other stream.
- **Untried:** extending that exemption to the first lookahead.
- **Test:** the script of this name is its expected failure.
