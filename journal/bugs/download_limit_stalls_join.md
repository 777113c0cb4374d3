# A very low download limit stalled a join

- **Found by:** the model that fixed [`download_limit_exceeded`](download_limit_exceeded.md). The last release has it too.
- **How it showed:** among 150 holders, a joiner verified under 0.1 MB in 140 s at 64 or 128 kbit/s, 1.8 MB at 256 kbit/s and
  7.1 MB at 512 kbit/s. One run each, on loaded cores.
- **Cause:** the node spread requests over all its connections, and their timeouts counted the time in which its own limit delayed
  reading. One turn of 2 KiB for each of 150 connections takes 38 s at 64 kbit/s, so they closed before a response was whole.
- **Fix:** the window is capped at one droplet for each 2 KB/s of the limit, and at least two. The reserve of urgent requests has the
  same cap. The timeouts allow for the time that the limit needs for the requested bytes.
- **Failed attempt:** keeping the measured delay of the link in a capped window let four dripping peers fill it for good.
- **Not chosen:** refusing such a limit, or lowering the number of connections with it. A node that only follows small blocks
  needs little bandwidth, but hundreds of holders to prove an epoch saved.
- **Cost:** a liar can hold a request of a capped window for twice the time of an honest response. Holders that each send under
  2 KB/s cannot fill the limit. Handshakes and addresses still take the first one or two minutes at 64 kbit/s.
- **Tests:** `few_responses_share_a_low_download_limit`, `silent_and_dripping_peers_do_not_hold_the_window_of_a_low_download_limit`
  and `checks/regressions/download_limit_stalls_join.py`.
- **The script was replaced.** It required a quarter of the limit in `verified_bytes` after 140 s. That figure stands still while
  elimination collects droplets, so with the fix it ranged from 21 to 483 KB. The script now requires a whole epoch at half of the limit:
  1,375 s. With the fix two runs took 942 and 950 s. Without it, 54 KB were verified when the run was ended at 1,050 s.
