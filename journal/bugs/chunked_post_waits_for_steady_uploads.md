# A chunked POST waited for the end of other uploads

- **Found by:** a model that tested the second fix of [small_window_refuses_posts](small_window_refuses_posts.md), which caused it.
- **How it showed:** beside three chunked uploads at 1.2 MB/s under a request limit of 48 MiB, a chunked POST of 2 MB took 20 s, not 0.7 s.
- **Cause:** a body without a declared length claims the whole limit. Steady uploads no longer became slow, so they kept their claims.
- **Fix:** while such a body waits for space, the bytes of the others do not count against their lag.
- **Cost:** those uploads are slow after 2 s of that wait, and are refused if the space then fills.
- **Test:** `checks/regressions/chunked_post_waits_for_steady_uploads.py`.
