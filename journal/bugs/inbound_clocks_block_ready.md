# Fast inbound clocks kept a correct node unready

- **Found by:** the authors, who noted it as a limit.
- **How it showed:** a third of 120 nodes had clocks 20 minutes fast. They searched for peers, dialed a new node more often
  than the others did, and became the majority of its votes.
- **Cause:** the node drew more peers only once it was not ready, and noticed that up to a block interval late. It stopped as
  soon as it had a bare majority, which the next inbound peer ended.
- **Fix:** it dials up to 128 peers as soon as over 40% of its votes are later than both its own clock and the drawn median,
  until that ends or the draw is conclusive.
- **Rejected:** a cap on inbound votes, which are the only correction for a node whose dialed peers are slow. The first
  attempt started the ordinary search that early, but its two dials a second lost the race: not ready in 8 of 60 samples.
- **Cost:** up to 128 outbound connections during the draw.
- **Tests:** `later_inbound_clocks_start_a_search_before_they_are_the_majority`,
  `checks/regressions/inbound_clocks_block_ready.py`.
