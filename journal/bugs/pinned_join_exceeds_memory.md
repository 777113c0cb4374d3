# A join exceeded its memory limit below a pin

- **Found by:** a model tester (clients, leads, operator's tools and long histories).
- **How it showed:** 83 MiB under a limit of 64, with 700,000 handovers below the pin.
- **Cause:** the descent from the pin kept the id of every handover, although only a response that the payload limit truncates ends at one.
- **Fix:** a handover is an anchor only after 64 KiB of headers since the last one.
- **Cost:** a truncated response, which has megabytes, loses up to 64 KiB of its headers.
- **Tests:** `anchors_below_a_pin_grow_with_the_bytes_of_the_headers_and_not_with_their_handovers`,
  `checks/regressions/pinned_join_exceeds_memory.py`.
