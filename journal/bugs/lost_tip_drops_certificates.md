# The certificates of a lost tip were not reported

- **Found by:** a model that checked a record of clients' requests.
- **How it showed:** a bit of `headers/tip` flipped, and a peer restored the headers without their optional certificates. The node returned 242
  blocks without the certificates that it had confirmed, and `next_height` skipped them.
- **Cause:** the certificates of the open segment are only in the tip, and the holdings listed only those of files.
- **Fix:** `blobs/holding-details` lists their heights. An open counts each one that it lacks as lost.
- **Cost:** 33 bytes. After the loss of its tip, a node withholds those blocks until a peer or the ledger supplies their certificates.
- **Tests:** `certificates_of_a_lost_tip_stay_lost_after_its_headers_return_without_them`,
  `checks/regressions/lost_tip_drops_certificates.py`.
