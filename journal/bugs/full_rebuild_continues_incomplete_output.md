# `node --full-rebuild` continued a file that lacked certificates

- **Found by:** a model that tested an attempt to fix [node_continues_incomplete_output](node_continues_incomplete_output.md),
  which caused it. No release has it.
- **How it showed:** a node wrote 98 records before their certificates were posted. `node --full-rebuild` continued the file, and was
  ready and `history_verified`. It must exit 1.
- **Cause:** the attempt marked a file as accepted in the output checkpoint, and that mark also disabled the check of `--full-rebuild`.
- **Fix:** the attempt was undone. `--full-rebuild` checks the file at every start.
- **Cost:** a plain `node` continues such a file again, with a warning.
- **Test:** `checks/regressions/full_rebuild_continues_incomplete_output.py`.
