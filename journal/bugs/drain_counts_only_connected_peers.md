# A third of the peers ended a default drain

- **Found by:** a model that tested the operator's tools, durability, leads and field reports.
- **How it showed:** with 40 of 60 peers paused, the other 20 passed as a conclusive draw.
- **Cause:** the draw counted only the peers whose handshake had ended.
- **Fix:** [a witness counts from its dial](../witnesses.md#witnesses-that-have-not-answered). A drawn peer that leaves without the data stays in the
  total, since the dialer keeps the useful ones.
- **Cost:** a draw is conclusive no sooner than 2 s after the start, or 15 s beside many pending dials. It may use 512 connections instead of 128.
- **Tests:** `peers_that_do_not_answer_count_against_a_default_drain`, `reached_peers_stop_counting_only_once_nothing_listens_at_their_addresses`,
  `drawn_peers_that_leave_without_the_data_stay_in_the_total` and `default_drain_ends_beside_a_third_of_liars_and_dials_that_stay_pending`.

The script's set-up had a race: peers withhold an address once their own dial has failed, so the holder learned between 24 and 96 of them, and needed 72. It now learns
all 96 through a packet filter before their nodes are killed. The verdicts are unchanged.
