# `cometbft genesis` took fixed limits from the first height only

- **Found by:** a model tester (clients and leads).
- **How it showed:** with `--first-height`, it wrote 21 MiB for a chain with a block of 22 MiB, at which the network stopped. For a chain
  that grew from 4 to 150 validators, it chose a `symbol_count` that passed the cap, without a warning
  (`genesis_fit_ignores_validator_growth.py`).
- **Cause:** `max_block_bytes` came from `/genesis`, if that was read at all, and the validator count from the first block.
- **Fix:** both limits come from the first height, the tip and up to 99 heights between, with a warning if the source does not answer. The
  fit uses the present validators if they are more.
- **Cost:** about 200 requests.
- **Left:** a limit that was raised and lowered again between two samples is missed; `export` into `import` shows that before a network
  starts.
- **Tests:** `genesis_covers_the_limits_and_the_validators_of_all_history`, `checks/regressions/genesis_limits_refuse_history.py` and that
  script.
