# `verify --archive` accepted forged droplets

- **Found by:** a model that tested joins; it wrote none of the code.
- **How it showed:** 205 honest volunteers copied slices in which the thief of the manifest key had flipped one bit in each droplet.
  `verify --archive` exited 0, and after the archive's deletion nobody could rebuild the epoch.
- **Cause and fix:** those of [storage_nodes_prove_false_slices](storage_nodes_prove_false_slices.md), since the command and the archive node run the
  same challenge. The command reads the stripes from the archive's files, and lets the peers have a turn after each epoch. It does not
  resume an interrupted check of release 0.3.0, whose proofs counted such copies.
- **Cost:** about 2.3 CPU seconds a GB on one thread, which is 9 hours for 14 TB. The stripes normally come from the page cache.
- **Tests:** those of that bug; `archive_check_takes_a_range_continues_after_a_stall_and_resumes`;
  `checks/regressions/verify_accepts_false_droplets.py`.
