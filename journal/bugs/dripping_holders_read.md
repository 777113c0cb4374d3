# A read beside dripping holders got no answer

- **Found by:** a model that tested lying peers.
- **How it showed:** a historic read got neither 200 nor 503 in 100 s.
- **Cause:** a read fell back to a rebuild only when all of its requests were silent.
- **Fix:** it also falls back when it has verified no symbol for 30 s plus the timeout of one droplet.
- **Cost:** such a read takes 32 s or more. One that depends on an honest holder that needs longer for a droplet now rebuilds
  the epoch.
- **Tests:** `read_falls_back_to_a_rebuild_while_its_droplets_drip`, `checks/regressions/dripping_holders_read.py`.
