# Zeros after a header removed its certificate

- **Found by:** models that tested clients, and the store and disks.
- **How it showed:** a power loss zeroed the file from the end of a header on. `node` rewrote that record without its
  certificate, and `rebuild` refused the file.
- **Cause:** a signature count of 0 is a valid prefix. The scan doubted it only if content followed the record. With an empty
  body, the whole record was valid.
- **Fix:** in its own file, the node believes a missing certificate of a damaged record only if the next record follows. A
  record whose prefix reaches into the zero tail counts as damaged.
- **Cost:** the repair of a torn record without a certificate first waits for the certificates of those heights.
- **Tests:** `zeros_after_a_header_do_not_remove_its_certificate`, `checks/regressions/zero_tail_certificate.py`.
