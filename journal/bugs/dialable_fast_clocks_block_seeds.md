# Dialable fast clocks keep the seeds unready (open)

- **Found by:** a model tester of the fix for [dialed_liars_block_ready](dialed_liars_block_ready.md), which caused it.
- **How it showed:** 20 dialable nodes with fast clocks kept both seeds unready beside 39 undialable correct ones.
- **Cause:** the draw has every dialable peer and no other, so 20 of 21 is conclusive. In 0.3.0 those peers counted only if the seed had dialed them.
- **Open:** no fix was tried. The earlier rule let two subnets do the same, so the change stays.
- **Tests:** `checks/regressions/dialable_fast_clocks_block_seeds.py`, an expected failure.
