# `feed` confirmed blocks that were only staged

- **Found by:** a model tester (clients, leads, operator's tools and long histories).
- **How it showed:** with a pin above `--until-height`, `feed` exited 0 while the node had stored nothing.
- **Cause:** it took the `next_height` of a 409 as it takes that of a 200. Below a pin, that follows the staged headers.
- **Fix:** it exits only after a 200 for a batch with that height. If the node has staged that height, `feed` continues until the headers
  link, and then posts the bodies.
- **Cost:** it reads the blocks up to the pin, and the node may store the last batch beyond `--until-height`.
- **Tests:** `feed_exits_only_once_its_height_is_stored_below_at_and_above_a_pin`, `checks/regressions/feed_confirms_staged_blocks.py`.
