# Concurrent reads downloaded their blocks many times

- **Found by:** a model that tested the fix of [`stalled_clients_block_api`](stalled_clients_block_api.md), which made it worse.
- **How it showed:** 32 clients each read one pruned block of 2 MB under a limit of 256 MiB. On busy cores the node
  downloaded 30 times their bytes, and on idle ones 6 to 7.5 times. Reads one after another took 3.7 times. With 64
  clients on busy cores, the previous release took 11 to 23 times too.
- **Cause:** while other reads waited, a record left memory after 2 ms, or after 50 ms in the previous release. That is
  too short even for a client that reads. Its symbols had left the cache before its next turn.
- **Fix:** a fetched record stays for as long as its fetch took, and for at least 50 ms. The download is now 3.8 to 5 times.
- **Cost:** a slow client can double the time for which its read holds the budget. One that takes nothing loses it after 250 ms.
- **Tests:** `fetched_record_is_held_for_at_least_its_fetch_time` checks the rule.
  `checks/regressions/concurrent_reads_download_again.py` fails without it only on busy cores.
