# The storage cap omits some files (open)

- **Found by:** a model that compared the documents.
- **How it showed:** guarantee 4 exempted only the unsaved tail and 1 MiB. One imported epoch with a certificate on each block of
  16 KB takes 3.7 MB, against a cap of 3.1 MB.
- **Cause, and why no safe fix exists:** repair droplets may fill the cap, and without them a slice takes 1.2% of the 1.5%. A short
  history thus leaves about 1 MiB. Each of these can be larger, and each other way to handle it breaks another promise.

| File | Why it can exceed the cap | Other ways |
| --- | --- | --- |
| Unsaved certificates | The ledger chooses their size and number, and a sole holder has the only copy. | Deleting them breaks guarantee 8. Refusing them refuses valid blocks. |
| Certificates of over 64 KB each | The format of shards cannot hold them, so they stay unsaved. | The same. A new format would not be read by nodes of 0.1.0, which must hold the shards. |
| Damaged files | One may hold the only copy of frames that become readable again. | Deleting it breaks guarantee 8. |
| A decoder's scratch file | Peeling needs a whole epoch at once, which exceeds 1.5% of a history of under 67 epochs. | Memory breaks guarantee 9. Refusing the limit would lock out every node with less memory than an epoch. |
| Request bodies | Up to 255 blocks precede the certificate that verifies them. | Memory breaks guarantee 9. Storing them at once breaks guarantee 6. |
| Proofs | A proof grows with the handovers, and waits for its client. | Memory breaks guarantee 9. Computing it at the client's pace lets one slow client hold the only worker. |
| Fetched blocks of slow readers | 96 readers may each have a block of `max_block_bytes` unsent. | Memory breaks guarantee 9. Dropping the block [downloads it 74 times](slow_reads_download_again.md). Aborting the read fails a steady reader. |

The last four have no name in the directory, end with their request or rebuild, and have bounds that do not grow with the bodies of
history. [Disk space](../../docs/costs.md#disk-space) lists all of them with their bounds.

- **Test:** `checks/regressions/storage_cap_omits_files.py`, an expected failure.
