# A drain releases a slice on copies that rest on manifest keys (open)

- **Found by:** the models that fixed and attacked the proofs of epochs, by reading. No process has shown a loss.
- **How it shows:** an audit counts a slice that was copied under manifest keys after one true droplet. A stolen key can sign copies whose other droplets are
  false. The audit of a drain then finds an epoch saved, and the node's true slice needs no successor. Raw bodies are unaffected, since only a proof releases them.
- **Why it is open:** only the bodies refute such a copy, and a leaving node cannot download all history.

  | Option, by argument | Why not |
  | --- | --- |
  | Count only the holders that declare no copy | With 5% of nodes leaving each day, nearly every holder of an old epoch has copied it. No default drain would end in a healthy network. |
  | Do that only for slices that the node has encoded itself | The same for every node that has run for a few weeks. |
  | Rebuild the audited epoch, and compare all copies | It covers one epoch, and a thief forges the others. |

- **What to do:** with a threshold of one key, name a successor with the same slice id.
- **Tests:** `copies_under_manifest_keys_release_no_slice` is expected to fail.
