# Stalled clients delayed a read by 10 s

- **Found by:** the authors, who listed it in `api-limits.md`.
- **How it showed:** 400 clients requested blocks and never read, under a limit of 64 MiB.
- **Cause:** each held the read budget for 50 ms in turn.
- **Fix:** a record is held for only 2 ms while others wait, until its client has taken 512 KiB. That is more than the buffers of
  a client that never reads, now that [unsent bytes are bounded](socket_buffers_uncapped.md). The read took 0.3 to 0.5 s in
  three runs of a dev build on 2 cores.
- **Failed attempt:** 2 ms for the first load, and 50 ms for later ones. A send buffer grows on its own, so up to half of the
  stalled clients got a second load, and the read took 4.5 to 10 s.
- **Cost:** under contention, a distant client's record may be loaded several times more.
- **Tests:** `checks/regressions/stalled_clients_block_api.py`.
