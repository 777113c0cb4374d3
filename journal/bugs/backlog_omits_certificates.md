# Followers delivered a backlog without its certificates

**Found by.** A model that tested the newest code on real processes.

**Symptom.** A ledger posted 600 certified blocks to one of 100 honest nodes. Most outputs and streams got them without
certificates, which every node stored seconds later.

**Cause.** A large batch of headers spreads without its optional certificates, and faster than they do. All peers of a node
then held the blocks, lacked the certificates, and denied them. A denial from an index also outlived its sender's gain of
certificates.

**Fix.** A node that fetches over 20 headers at once announces `Syncing` with the new tip, until it has the certificates of a
peer that has those headers and does not (`backlog.rs`). At first that is only the node of the POST, so the flag clears
outward from it. Until then the node's own denials need such a peer. An index is void once its sender announces more than new
headers explain.

**Rejected.** Requiring most peers to have caught up: no neighbor of the first node could, so every backlog would wait for
the timeout. Sending certificates with more headers only moves the limit.

**Cost.** If no such peer appears, uncertified blocks of the batch wait 25 s. One lying or older neighbor clears the flag
early, so a follower [also waits on its own](backlog_lying_neighbor.md).

**Tests.** The tests about a backlog and `index_is_void_once_its_sender_announces_further_certificates` in
`certificates/spreading.rs`, and `checks/regressions/backlog_omits_certificates.py`.
