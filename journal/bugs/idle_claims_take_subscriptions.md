# In a stampede, followers subscribed to their worst sources and fell behind

- **Found by:** a model that traced a simulated follower. Another found the same cause in a run on 500 machines, in which all 2,411 holders lost readiness.
- **How it showed:** the lag grew by a block every 12 s, and all pieces of a body were on offer only after 17 s. The follower's three best sources were not among its subscriptions.
- **Cause:** only the 12 subscriptions offer pieces, and they were ranked by the announced load. Once every useful holder is `Serving`, those that claim `Idle` are liars, or
  uplinks too thin for a joiner. Suppliers of headers stayed subscribed even if they were `Syncing`, and forwarded no piece.
- **Fix:** a follower that lacks three bodies beside a loaded peer takes up to 36 subscriptions, ranked by verified bytes, and returns to 12 afterwards. A loaded
  node offers pieces every 300 ms instead of 100. [The server](../serving-tiers.md) has the other half.
- **Cost:** up to three times the offers and prompt announcements for such a follower. Followers take about 4 points more of the holders' uplinks, which joiners lose.
- **Tests:** `follower_of_loaded_peers_subscribes_to_more_and_proven_ones_while_it_lags` and `lag_among_idle_peers_adds_no_subscription`.

## Options

`scenarios/simulated/home-stampede-bodies.toml` with 408 MB of history, returning nodes 340 MB behind, and a cut at 95 s, so that the load lasts. Each figure is the median and the
largest lag in blocks at 90 s, from one run. Single followers vary by about two blocks. The three groups of rows have different bases.

| Variant | Dialable | Undialable | Verdict |
| --- | --- | --- | --- |
| Reference | 7, 8 | 8, 11 | |
| 12 subscriptions, by measured latency | 5, 8 | 6, 12 | |
| 24 of them | 4, 6 | 5, 11 | |
| Also up to three requests at each loaded source | 5, 7 | 7, 11 | |
| Reference | 7, 8 | 7, 10 | |
| 36 subscriptions, by verified bytes | 3, 6 | 5, 10 | **Chosen.** A slow peer's measured speed expires, and then ties with the typical one. |
| The same with offers every 100 ms | 4, 9 | 5, 9 | |
| The chosen one with up to four requests at each loaded source, from a lag of six | 4, 8 | 5, 12 | Lost: [`experiments/queued-piece-requests.patch`](../../experiments/queued-piece-requests.patch) |
| The chosen one with the server's fix | 2, 3 | 2, 10 | |

The first guess was that one request at each source limits a follower. With 12 subscriptions, deeper queues changed nothing, since the pieces were not on offer yet.
They were in the product for eight minutes, and made three tests of `crates/sim/tests/backlog.rs` fail, with lags of up to 69.

Treating a body older than five blocks like history, and asking `Syncing` peers for it, gave 5, 6 and 5, 9 against 4, 5 and 5, 10. That is within the noise, and is not kept.

## Open

A few undialable followers still lose a block every 10 s, and the run ends before it shows whether they would lose readiness. Each has 12 to 16 honest holders among about 55 peers, of which
30 are joiners. Of the two worst, with uplinks of 2 and 4 Mbit/s, neither was traced to its cause. [A later fix](unbounded_slots_starve_followers.md) found two causes.
