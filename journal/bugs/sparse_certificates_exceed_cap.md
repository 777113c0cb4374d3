# Sparse certificates exceeded the storage cap

**Found by** a model that tested durability.

**Symptom.** With 16,000-byte blocks, 128 MiB epochs and a certificate for one block in 14, a directory took 1.554% of history.

**Cause.** Every interval could keep 4 KiB of raw certificates, although the cap left about 700 bytes.

**Fix.** The budget is what the cap leaves, and at least the size of a shard. It stays 4 KiB only where the headers alone
exhaust the cap. The header scrub after each start lowers the budgets that earlier releases stored, since a bundle is saved
only if most nodes encode it.

**Cost.** On chains with blocks of about 16 to 21 KB, reading a sparse certificate now takes 64 peers. Until most nodes are
upgraded, upgraded ones keep such certificates as `unsaved_certificate_bytes`, and go on looking for holders. A file system
with 4 KiB blocks gains no space.

**Tests.** `certificates_that_fit_in_a_disk_block_but_not_under_the_cap_are_coded`,
`scrub_lowers_a_budget_that_an_earlier_release_rounded_up` and `checks/regressions/sparse_certificates_exceed_cap.py`.
