# Witnesses with slow handshakes were missing from a proof of certificate shards

- **Found by:** a model that tested durability. An earlier review by a model had suspected the expiry below.
- **How it showed:** beside 240 witnesses whose handshakes took 30 s, 115 holders made a node replace its raw certificates by a shard in 10 to 18 s.
- **Cause:** a witness counted only from its announcement, and a silent one only for 10 minutes after its connection had closed. The peers that had
  replaced it stayed connected, so the total kept those that answer first.
- **Fix:** [a witness counts from its dial](../witnesses.md#witnesses-that-have-not-answered), for this proof and for a drain.
- **Cost:** a proof that pending dials deny waits up to 15 s. A proof that has failed for 10 minutes beside absent witnesses closes the node's dialable
  connections once. Each running proof is evaluated every second, which scans the address book. An address takes 32 more bytes of memory.
- **Tests:** `witnesses_count_from_their_dial_unless_nothing_listens_at_their_address` and `silent_witnesses_stay_in_the_total_until_they_have_left`.
- **What failed:** the first repetition of a draw forgot the absent witnesses one step before the closed connections had left the proof, which passed in
  that step. Agreements that precede a repetition no longer count.
