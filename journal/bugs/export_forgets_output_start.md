# An export made a node forget where its output starts

- **Found by:** a model tester.
- **How it showed:** a node began an output with `--from-height 50`, which later starts need not repeat. After one `rebuild` in its data
  directory with another `--output`, the node exited 1: `it starts at height 50`.
- **Cause:** `blobs/verified-output` described one file, and each command with an output replaced it. The node thereby also forgot that
  a torn tail was its own, and how much of the file it had verified.
- **Fix:** the blob keeps the entries of the last eight files. The newest comes first in the old format, which is all that 0.1.0 reads.
- **Cost:** a blob of up to eight entries. A ninth file, or an output of 0.1.0, still makes the node forget an entry.
- **Tests:** `own_file_is_continued_after_outputs_to_seven_other_files`, `checks/regressions/export_forgets_output_start.py`.
