# A failed POST discarded the headers that were kept above a gap

- **Found by:** a model that read the code. It is akin to [a repeated POST](repeated_post_resets_detached_chain.md).
- **How it showed:** below a pin, a ledger posted heights 200 to 599, then a batch of another branch or a truncated one, and then the rest through the pin. The anchor fell
  only to 599, so the ledger had to post all again.
- **Cause:** `link_detached_records` took the chain out of its mutex, and an error returned before it was put back. The chain was also changed before its headers were checked.
- **Fix:** the headers are checked first, and the chain is put back after an error too.
- **Cost:** none.
- **Test:** `failed_submission_keeps_the_blocks_above_a_gap`.
