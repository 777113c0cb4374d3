# Header sync downloaded headers again

- **Found by:** a model tester of long histories, in release 0.3.0.
- **How it showed:** on a link that was faster than the verification, headers were downloaded 3 to 38 times: 7 GB for 315 MB.
- **Cause:** the lookahead counted heights, and the buffer bytes. A response beyond the buffer was dropped, and requested again at once.
- **Fix:** the lookahead ends where the buffer does, by the size of a header in the last verified response. The descent from an anchor has the same limit.
- **Cost:** one buffer is in flight for each round trip: 4 MiB with `--memory-limit 256MiB`. A sudden rise of the headers' size still drops responses of one window.
- **Tests:** `headers_that_arrive_faster_than_they_are_verified_are_requested_once`, `checks/regressions/header_sync_downloads_again.py`, which now measures 0.90 times the documented size.
