# A dispute makes a node back off its honest peers

- **Found by:** a model that tested the fix of [stolen_key_voids_archived](stolen_key_voids_archived.md), which caused it.
- **How it showed:** with one key down and a signer command of 10 s, a follower with one peer was unready for up to 37 s after a seal. One entry of a
  stolen key did the same without end.
- **Cause:** a dispute asks for a superseded statement that no peer has claimed. The honest answers, the newest statement or `Unavailable`, counted as
  failures, and the peer was then asked for no header or body.
- **Fix:** a useless statement is a failure only if the node still lacks a newer version than it named in the request, and `Unavailable` only if the
  peer claims the page.
- **Test:** `honest_answers_to_a_dispute_do_not_back_off_the_peer` in `crates/protocol/tests/protocol/statements.rs`, and the scripts
  `slow_signer_backs_off_peers`, `dispute_backs_off_honest_peers` and `dispute_flips_stall_network`.
- **Cost:** none. The delay between rounds still bounds these requests.
