# One host removed every node from the witnesses

**Found by.** A model that tested with lying peers.

**Symptom.** A host supplied an old certificate every 12 s. All 30 nodes announced `Syncing`, which stopped the output of a
node that it never contacted.

**Cause.** Any peer that had just supplied a certificate and claimed more made the node announce `Syncing`.

**Fix.** It takes a majority of the witnesses that claims more, besides a recent supply. After the first 25 s, they must
claim over 20 certificates more.

**Cost.** A node that fetches from a minority denies what it does not have yet.

**Tests.** `certificates_of_a_minority_do_not_remove_a_node_from_the_witnesses`, and
`checks/regressions/certificate_trickle_witnesses.py`.
