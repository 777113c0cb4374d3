# A node that took over a complete file waited for retired seeds

- **Found by:** a model that tested an attempt to fix [node_continues_incomplete_output](node_continues_incomplete_output.md),
  which caused it. No release has it.
- **How it showed:** after `rebuild --output`, three of five seeds retired. `node --output` on the complete file was not ready after
  100 s, and reported an `unavailable_height` above the tip.
- **Cause:** the attempt checked the file from height 1 by the rules of a rebuild, for which those seeds were a silent majority.
- **Fix:** the attempt was undone. A plain `node` awaits no denial for an existing record.
- **Cost:** it continues a file that lacks a certificate, with a warning.
- **Test:** `checks/regressions/output_takeover_waits_for_retired_seeds.py`.
