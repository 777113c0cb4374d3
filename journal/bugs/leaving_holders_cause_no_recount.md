# Holders that leave after a drain cause no recount (open)

- **Found by:** a model that tested the fix of [saved_height_outlives_holders](saved_height_outlives_holders.md).
- **How it showed:** 10 of 14 holders ran `drain`, got exit 3, and were stopped anyway. Ten minutes later their seed still reported its `saved_height`.
- **Cause,** from the code: only the loss of a dialed holder that is not temporary counts. A leaving holder is temporary, and a seed's connections are inbound.
- **Fix:** none was tried yet. A dialable holder that becomes temporary could count as lost, whichever side has dialed.
- **Test:** `checks/regressions/leaving_holders_cause_no_recount.py`, which is expected to fail.
