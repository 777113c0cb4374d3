# Introduced peers used up a full node's evictions

- **Found by:** a model, reading the code behind the lead that a peer without leases renews `last_eviction_at`. That lead itself was already fixed, and has
  the test `dialers_of_the_earlier_release_do_not_use_up_the_evictions_of_others`.
- **How it showed:** only in a test. A full node that admitted one introduced peer a second would have refused all other dialers until a lease expired.
- **Cause:** [the fix that admits requested peers](early_open_proves_dialability.md) counted their evictions against the one forced eviction a second.
- **Fix:** an eviction for an introduced peer does not count.
- **Left:** a liar with new keys in many subnets competes for that eviction by dialing often.
- **Test:** `introduced_peers_do_not_use_up_the_evictions_of_others`.
