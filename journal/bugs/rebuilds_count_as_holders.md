# Running `rebuild` commands counted as holders

- **Found by:** a model that checked a record of client requests.
- **How it showed:** 60 nodes kept an unsaved epoch raw. 185 dialable `rebuild` commands ran at once, and every process pruned.
  The commands exited 0, and the next `rebuild` found height 0 unavailable. With 100 commands nobody prunes.
- **Cause:** `rebuild` started an ordinary node, and nothing told its peers that it would exit. Its challenge responses, its
  droplets and its certificate shards all counted toward a proof.
- **Fix:** `rebuild` sets a bit in its hello that marks it as temporary. It still serves everything, but counts in no challenge,
  rebuild proof, audit, repair plan or proof of certificate shards. A liar gains nothing by the bit, since it could already announce
  no slice. A second bit says that a peer obeys the first. `rebuild` announces no slice to a peer without it, and refuses its
  requests for certificate shards. That protects the epochs and certificates of ddf3207 nodes.
- **Rejected:** announcing the slice to nobody would end the sharing of finished epochs among joiners. Refusing challenges is not
  enough, since a rebuild's droplets also make a proof.
- **Cost:** ddf3207 nodes get no slice droplets or shards from a `rebuild`. Where only commands brought a network to 200 slices, nodes and
  commands now keep their history raw.
- **Commands of 0.1.0** set no bit, and have [a rule of their own](previous_rebuilds_count_as_holders.md).
- **Tests:** `durability/temporary_peers.rs` and `shards_of_temporary_peers_recover_a_bundle_but_do_not_save_it` in
  `cistern-protocol`, and `checks/regressions/rebuilds_count_as_holders.py`. The script also passed once with ddf3207 as the 60 nodes.
