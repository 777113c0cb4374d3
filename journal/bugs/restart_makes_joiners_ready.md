# A restart of the raw holders made joiners ready

- **Found by:** a model that tested the system; it wrote none of the code.
- **How it showed:** three replacements had copied their slices and were fetching 12 unsaved epochs. The three old nodes restarted
  within 2 s. The replacements became `ready` with 4 to 8 of those epochs, the old nodes were retired, and confirmed blocks were lost.
- **Cause:** only connected peers voted on which epochs a joiner awaits, and a join never resumes once it has ended.
- **Fix:** until the join ends, a dialed peer's offer of an awaited epoch keeps its vote after a disconnect, or after the peer has
  reconnected inbound. The timeout of 120 s without a body still applies. Once one of those peers shows that it has pruned the epoch, all
  those votes end, so a joiner of a healthy network does not wait for an epoch that was just saved. Where the known peers are too few
  to save it, only that peer's vote ends, or one liar could end the wait.
- **Rejected:** awaiting an epoch for good once a majority has offered it. Liars that answer first would then delay every joiner.
- **Cost:** a joiner whose raw holders leave for good is ready 120 s later. The votes are in memory only, so a joiner that
  restarts [relies on its seeds](site_restart_makes_joiners_ready.md).
- **Tests:** `a_joiner_waits_for_disconnected_raw_holders_until_the_timeout`,
  `a_joiner_waits_for_no_disconnected_raw_holder_once_another_has_pruned`; `checks/regressions/restart_makes_joiners_ready.py`.
