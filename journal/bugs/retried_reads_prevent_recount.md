# A repeated read kept `saved_height` up after the holders had left

- **Found by:** a model that tested the core under faults; it wrote none of the code.
- **How it showed:** 10 of 14 holders were killed, and a client of each survivor repeated its failed read every second. After 11 minutes all four still reported their `saved_height`.
- **Cause:** each read ended the [recount](saved_height_outlives_holders.md#between-audits), and only a sampling audit got precedence after an interruption. A missing slice or an urgent raw body also kept it from starting.
- **Fix:** a recount requests nothing, so it starts and continues beside any fetch.
- **A fetch decides how many holders the node dials,** which can be too few in a healthy network, as under `--max-connections`. Such a recount has no result if the reached holders that it
  has not met would suffice, and is repeated. Dead addresses do not count among those.
- **Cost:** a node that catches up may repeat a recount every 3 to 8 minutes.
- **Tests:** `saved_height_falls_while_a_client_repeats_its_read`, `saved_height_stays_if_a_fetch_leaves_no_socket_for_a_recount_or_an_audit`; `checks/regressions/retried_reads_prevent_recount.py`.
