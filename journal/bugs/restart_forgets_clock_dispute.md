# A restart forgot a dispute of the clock

- **Found by:** a model tester of the fix for [dialed_liars_block_ready](dialed_liars_block_ready.md), which caused it.
- **How it showed:** a slow node restarted 12 s after two of three seeds had disputed its clock. It was ready 120 blocks behind.
- **Cause:** the saved confirmation outlasted the first 60 s of a dispute, which was only in memory.
- **Fix:** the saved confirmation is removed when a dispute starts, and saved again if that ends within 60 s.
- **Cost:** two small writes for each dispute.
- **Tests:** `confirmation_is_not_saved_during_a_dispute`, `checks/regressions/restart_forgets_clock_dispute.py`.
