# Unrepairable damage near the end of an output ended in the timeout

- **Found by:** the authors, who listed it as a limit in `output-resume.md`.
- **How it showed:** 100 bytes were missing from one of the last records, and the chain did not grow. `rebuild` warned,
  waited and exited 3.
- **Cause:** a repair may end at a header that the node lacks, and the scan cannot know that no more will come.
- **Fix:** the scan reports with how many headers no repair fits. The protocol stops the node with that error once those are
  all of its headers, their tip is recent and no peer claims another. Zeros that contradict no true record still wait.
- **Rejected:** refusing once the known records are longer than the file, which misses inserted bytes. Searching the file for
  a later header, since a body may contain one.
- **Cost:** a file that is up to 20 blocks ahead of every peer, and is damaged across that end, is refused although later
  headers would repair it. It is unchanged, and the same command succeeds later.
- **Halted chain:** its tip is never recent, and a peer with later headers may yet connect, so `rebuild` waits for its timeout.
  It then exits 1 with that error if the longest chain of its peers is its own.
- **Tests:** `unrepairable_damage_near_the_end_is_refused_before_the_timeout`,
  `unrepairable_damage_is_an_error_also_on_a_halted_chain`, `checks/regressions/output_tail_timeout.py`.
