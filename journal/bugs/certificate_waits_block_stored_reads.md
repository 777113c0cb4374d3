# Reads that awaited a certificate blocked reads from the disk

- **Found by:** a model tester of concurrent clients.
- **How it showed:** on a node whose only seed was down, 12 clients read blocks without a certificate. A read of a certified block on
  disk then got no answer in 80 s.
- **Cause:** each of those reads kept its share of the budget for stored blocks during its wait of 35 s for peers.
- **Fix:** while others wait for that budget, a read without a stored certificate leaves it after 250 ms. It starts again in the budget for
  fetched blocks, of which such reads take at most half, or one block.
- **Cost:** such a read can wait once more, and behind fetched ones, also if only the disk was slow. These reads still queue among themselves.
- **Tests:** `reads_that_await_a_certificate_do_not_block_that_of_a_certified_block`; `checks/regressions/certificate_waits_block_stored_reads.py`.
