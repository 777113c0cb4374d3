# The storage cap omits some files (open)

- **Found by:** a model that compared the documents.
- **How it showed:** guarantee 4 exempts only the unsaved tail and 1 MiB. One imported epoch with a certificate on each block of
  16 KB takes 3.7 MB, against a cap of 3.1 MB.
- **Cause, and why no safe fix exists:** each of these files keeps another guarantee.

| File | Without it |
| --- | --- |
| Unsaved certificates, and damaged files | The node would destroy what may be the only copy (guarantee 8). |
| Certificates of over 64 KB each | The same, until the format of shards can hold them. |
| A decoder's scratch file | An epoch that exceeds the memory limit could not be rebuilt (guarantee 9). One epoch alone exceeds 1.5% of a history of under 67 epochs. |
| Request bodies and proofs | They would be in memory (guarantee 9). Up to 255 blocks precede the certificate that verifies them. |

The last two are temporary, and have bounds that do not grow with the bodies of history. Guarantee 4 now names all of these files.

- **Test:** `checks/regressions/storage_cap_omits_files.py`, an expected failure.
