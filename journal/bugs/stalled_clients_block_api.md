# Stalled clients delayed a read by 10 s

- **Found by:** the authors, who listed it in `api-limits.md`.
- **How it showed:** 400 clients requested blocks and never read, under a limit of 64 MiB.
- **Cause:** each held the read budget for 50 ms in turn.
- **Fix:** a first load is held for only 2 ms while others wait. A client that has shown that it reads gets the 50 ms.
- **Cost:** under contention, a read may load its record once more. The delay in that case is still 4.5 s.
- **Tests:** `checks/regressions/stalled_clients_block_api.py`.
