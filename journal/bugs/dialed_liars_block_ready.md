# Two dialed liars kept every seed unready

- **Found by:** a model tester of liars, in release 0.3.0.
- **How it showed:** two of 13 subnets reported a clock one hour fast, and never dialed a node. The seeds stayed unready. A third of honest
  nodes with fast clocks had the same effect. Release 0.2.0 passes both.
- **Cause:** a dispute counted only dialed peers, and the honest ones had all dialed the seeds. A small sample also exceeded 40% by chance,
  and nothing enlarged it.
- **Fix:** the node [draws from its whole address book](../drawn-peers.md), and enlarges the draw once a quarter of it is later.
- **Cost:** beside that many later clocks, a tour of up to 60 s in every 20 minutes, and one for as long as a dispute lasts. A dispute that
  such a tour finds takes effect up to 3 s later.
- **Tests:** `dialed_liars_that_stay_in_the_address_book_do_not_outvote_the_peers_that_have_dialed_in`,
  `third_of_fast_clocks_keeps_no_other_node_unready`, `confirmation_outlasts_a_dispute_that_a_larger_draw_ends`,
  `peers_that_dial_a_node_of_a_large_network_do_not_select_themselves`, `checks/regressions/dialed_liars_block_ready.py`.
