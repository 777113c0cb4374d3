# A peer without leases made a full node refuse all others

- **Found by:** a model tester of liars, which saw it once in release 0.3.0.
- **How it showed:** one peer without the capability of leases reconnected twice a second, and a full node refused every other dialer.
- **Cause:** such a peer is always admitted, and each admission used up the one eviction a second that other dialers get.
- **Fix:** its admissions no longer count toward that limit.
- **Cost:** at most one more eviction a second.
- **Tests:** `dialers_of_the_earlier_release_do_not_use_up_the_evictions_of_others`.
