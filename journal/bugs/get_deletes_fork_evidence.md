# `get` deleted the evidence of a fork

- **Found by:** a model tester (clients, leads, operator's tools and long histories).
- **How it showed:** without `--data-dir`, it named a `fork-evidence` file that no longer existed. `verify` without `--work-dir` did the
  same.
- **Cause:** the file was in the temporary directory of the headers.
- **Fix:** that directory is kept if it has evidence.
- **Cost:** its headers stay until the operator removes it.
- **Tests:** `get_keeps_its_temporary_directory_only_with_the_evidence_of_a_fork`, `checks/regressions/get_deletes_fork_evidence.py`.
