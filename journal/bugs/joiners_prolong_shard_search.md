# Joiners prolong a search for shards, and a read gets 503

- **Found by:** a model tester, in the record of 125 nodes under load and faults.
- **How it showed:** a ready node with 123 honest peers answered a read with 503 after 35 s. Its reads of another interval waited as long.
  In the script, half of the peers hold the certificate raw, and a new node connects every 5 s. Without the joiners the read takes 10 s.
- **Cause** (from reading the code): a late certificate arrives while only some nodes have pruned its interval. The others replace their shard
  by one of the new bundle (`encode_excess`), so under 128 holders neither bundle may have 64 shards. A pruned node fetches raw certificates only after
  its survey has failed (`merge_raw_certificates`), which takes 10 s without a response from a further subnet. A joiner's response renews
  that time although it has no shard (`Survey::add_response`). Reads share one survey, so other intervals wait too.
- **Partial fix:** a survey also fails after 20 s in which no further subnet has sent a shard
  (`responses_of_joiners_do_not_delay_the_fetch_of_raw_certificates`). In one run of the script the read then succeeded after 21 s.
- **Left:** the other run still got 503 after 30 s, and was not traced. Any holder that connects 10 s into the survey would cause that.
- **Test:** `checks/regressions/joiners_prolong_shard_search.py`, an expected failure.
- **Closed:** raw certificates are requested about 10 s after the start of a fetch, whoever connects, and only from peers that list a needed height. The old draw included pruned nodes that held only the late certificate, which probably caused the untraced 503. Design: [certificate-shards](../certificate-shards.md).
