# `delivered_height` names a block that the output does not have

- **Found by:** a model tester, as a lead.
- **How it showed:** with `--from-height` above the tip, `delivered_height` was the tip although the output was empty. Its description said
  "the last block written to the output".
- **Cause:** it is the height before the next one that the output needs, and at most the tip. Readiness and `rebuild` depend on that.
- **Change:** only the description, which now says that blocks below `--from-height` count as written. The value is unchanged.
