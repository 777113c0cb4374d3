# A drain released a slice on copies that rest on manifest keys

- **Found by:** the models that fixed and attacked the proofs of epochs, by reading. No process has shown a loss.
- **How it showed:** an audit counts a slice that was copied under manifest keys after one true droplet. A stolen key can sign copies whose other droplets are
  false. The audit of a drain then found an epoch saved, and the node's true slice needed no successor. Raw bodies were unaffected, since only a proof releases them.
- **Fix:** the audit releases a slice that the node has encoded, and any repair droplets, only by holders that declare no copy of that epoch. If the epoch is
  saved only with copies, the node rebuilds it and runs the challenge of a prune, which hashes them. A failed proof stores the epoch raw and ends those rebuilds.
  During a drain, copiers do not count toward the audit's target, or liars that declare copies could end it early and cause the download.

  | Option, by argument | Why not |
  | --- | --- |
  | Count no copy, and rebuild nothing | With 5% of nodes leaving each day, nearly every holder of an old epoch has copied it. No default drain would end. |
  | Rebuild only the audited epoch | A thief forges the others. |
  | Check that one stripe of all droplets is linearly consistent | A forgery needs one bit, anywhere. |
  | At each prune, hash all 1,024 slices and keep the root. A drain then compares each holder's droplet hashes, 100 KB an epoch | It would be about 2,700 times cheaper for a drain, and is the next step. It costs every node about 2.3 CPU seconds an epoch and a stored format, and does not cover the epochs pruned so far. |

- **Cost, by calculation:** an audit meets up to 1,040 holders, of which about 265 must have encoded the epoch. If all joiners copy and 5% of nodes leave each day,
  that holds for the last 27 days in a large network, and for fewer in a small one. A node downloads each earlier epoch that it has encoded: 45 GB for each further day of its age, with
  the droplets of the proofs. An importer or a full joiner among copiers downloads all history. A restart repeats it. A successor with the same slice id avoids it,
  and networks without manifest keys pay nothing.

## Still open

A slice that is itself such a copy is still released on the other copies, although it may be true and they false. The same fix would make each node that joined by
copying 1.2% of history download all of it to leave. Certificate shards are released on [announcements](drain_trusts_successor_claims.md), also of copied shards.

- **Tests:** `copies_under_manifest_keys_release_an_encoded_slice_only_after_a_proof`, `failed_proofs_make_a_leaving_node_store_only_one_epoch_raw` and
  `holders_that_declare_copies_or_no_shards_do_not_end_the_audit_of_a_drain`. `copies_under_manifest_keys_release_no_copied_slice` is expected to fail.
  In `checks/regressions/drains_end_among_copies.py`, with 122 nodes on two cores, the default drain of a copier took 15 s, and that of an importer, which rebuilt one epoch of 9 MB, 21 s.
