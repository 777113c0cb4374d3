# A lost log was not rebuilt from 86 to 127 holders

- **Found by:** a model tester.
- **How it showed:** with 120 holders left of 200, a node's lost log kept its `local_error`, although any read rebuilt that epoch.
- **Cause:** a partly raw epoch was completed from droplets only if peers offered 150% of its symbols. That threshold is meant for the choice between droplets and raw
  bodies, and here no peer offered any raw.
- **Fix:** an epoch with lost bodies is rebuilt once peers offer as many droplets as it has symbols.
- **Cost:** just above 86 holders, a decoder may be opened that cannot finish.
- **Test:** `lost_log_is_rebuilt_from_holders_with_less_than_the_preferred_surplus_of_droplets`, and the script of this name.
