# An export makes a node forget where its output starts (open)

- **Found by:** a model tester.
- **How it showed:** a node began an output with `--from-height 50`, which later starts need not repeat. After one `rebuild` in its data
  directory with another `--output`, the node exited 1: `it starts at height 50`.
- **Cause:** `blobs/verified-output` describes one file, and each command with an output replaces it.
- **Test:** `checks/regressions/export_forgets_output_start.py`, an expected failure.
