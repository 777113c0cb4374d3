# A slow link made available blocks unavailable

- **Found by:** a model that tested links of 64 to 256 kbit/s.
- **How it showed:** a newcomer beside 210 honest holders set `unavailable_height` after 75 to 105 s, behind `tc` and under
  `--download-limit`.
- **Cause:** the window holds at least 32 droplets. They share the link, so none is verified for minutes.
- **Fix:** the link counts as congested while most address groups of the outbound peers, and over a third of all, have a request
  that is older than 10 s,
  and for a minute afterwards (`fetch/link_state.rs`). A claimed block is then reported after an hour, not after 60 s. A third of
  liars cannot cause that state.
- **Cost:** if most outbound peers drip, as a sole lying seed can, the report takes an hour.
- **Left:** such a link still [wastes most of its download](slow_link_wastes_downloads.md).
- **Tests:** `congested_link_delays_the_report_by_an_hour`, `dripping_third_of_the_peers_is_no_congested_link`. In one run on
  processes, none of four newcomers at 128 and 256 kbit/s reported a height in 300 s; all four did before.
