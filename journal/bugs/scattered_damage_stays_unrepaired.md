# Lost bodies were fetched only if one peer had them all

- **Found by:** a model tester. fbac5cc6 has it too.
- **How it showed:** three nodes that cannot save had each lost two of the same three bodies. None was repaired, although each body had an intact copy.
- **Cause:** a partly raw epoch was fetched only if it could be completed, by droplets or by a single peer's offer.
- **Fix:** an offer of any lost body suffices. The node had those bodies before, so a liar cannot make it store others that way.
- **Cost:** the epoch takes a decoder until the offered bodies have arrived, and they start once its peel has stalled for 2 s.
- **Test:** `lost_bodies_are_fetched_from_peers_that_each_have_a_part`, and the script of this name.
