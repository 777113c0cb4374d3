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

## A slice that is itself a copy

It was still released on the other copies. A thief can sign a manifest with true hashes for some ids and false ones for the others, so the node's copy may be true
beside forged ones.

- **Fix:** the exemption is gone, and a copy is released as an encoded slice is. Only the unfinished copy of a joiner keeps it, since no verdict has counted that.
  Certificate shards need [their own proof](drain_trusts_successor_claims.md#shards-on-announcements).
- **Cost:** a node that joined by copying 1.2% of history downloads 1.3 times each epoch that only copies save, to leave by a default drain. For 14 TB that is 17 days at
  100 Mbit/s, by calculation, so such a network must name a successor with the same slice id.

  | Cheaper option, by argument | Why not |
  | --- | --- |
  | Compare the holders' manifests with the node's | One false manifest can have both true and false slices. |
  | Rebuild a sample of the epochs | The thief needs only one epoch. |
  | Count drawn holders of the same id that send the slice back | Ids are self-declared, and those few can all be within the 40%. |
  | A random linear fingerprint of each droplet, which shows that the node's slice follows from the others | It is sound for one flipped bit, and costs 40 KB an epoch. But no release answers such a request, and with no hash to peel against, a third of false fingerprints need a decoder for errors that the code lacks. |

- **Tests:** `copies_under_manifest_keys_release_an_encoded_slice_only_after_a_proof`, `copies_under_manifest_keys_release_no_copied_slice`,
  `true_copies_release_a_copied_slice_after_a_proof`, `failed_proofs_make_a_leaving_node_store_only_one_epoch_raw` and
  `holders_that_declare_copies_or_no_shards_do_not_end_the_audit_of_a_drain`; `checks/regressions/drains_end_among_copies.py`.
  The download is the expected failure `drain_among_true_copies_rebuilds_no_epoch`.
