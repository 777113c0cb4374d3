# An epoch of tiny blocks exceeds the memory limit (open)

- **Found by:** a model that tested the clients.
- **How it showed:** sealing 256 MiB of blocks of 256 bytes took 464 MiB under a limit of 128. Blocks of 16 KiB stay within it.
- **Cause, from reading:** `load_layout` holds every header of the epoch, a million here, outside all budgets.
- **Fix:** none was tried yet. Sealing at a block count is no option, since it would move the epochs of existing chains.
- **Test:** `checks/regressions/small_block_memory.py`, an expected failure.
