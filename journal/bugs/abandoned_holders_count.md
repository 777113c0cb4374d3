# Nodes of an abandoned branch counted as holders

- **Found by:** a model that tested the recovery from a fork; it wrote none of the code.
- **How it showed:** beside 215 nodes of the abandoned branch, the only node of the kept one pruned the common history, and `verify --archive` exited 0.
  The manual's next step stops those nodes.
- **Cause:** a peer ceased to count only once its header had proven the conflict, and its sample won that race on each new connection. The state machine of
  `verify` has no headers, and never compared a tip.
- **Fix:** a node asks for no sample, and counts no droplet or shard, while a peer's tip is being compared. Beside a conflicting peer, it also waits with those
  whose tip is above its own. `verify` compares each announced tip with its headers, and with a pin first syncs all headers of the peers.
- **Rejected:** counting only peers whose tip has matched. On a live chain a peer is often one block ahead during its short visit, and the tour would lose it.
- **A longer abandoned branch** still counted, since no header can judge a tip above the kept branch's. With a pin, `verify` now asks such a peer for its
  header at the pin, and passes its announcement on only then. That is one more round trip for each of those connections.
- **Proofs of certificate shards and the audits of a drain** still counted peers with a higher tip beside a conflicting one. They now apply the filter of a challenge
  (`holders_on_a_longer_branch_prove_no_bundle_beside_a_conflicting_peer`).
- **What remains:** if the genesis file lacks the pin, nothing says which branch is abandoned, and a peer whose tip is above the checked headers counts.
- **A fix seems possible,** as a second model read, if the checked headers pass the fork: `BranchFilter` could ask such a peer for its header at the store's own tip, as it does
  at the pin. It was not built, and the script below could show the bug with a longer abandoned branch and no pin.
- **Cost:** a peer whose tip is not among the newest waits for one read of the store. With a pin, `verify --archive` downloads the later headers, and waits one `--timeout-s` on a halted chain.
- **Tests:** `a_holder_whose_tip_differs_from_the_held_chain_does_not_count`, `holders_on_another_branch_do_not_save_the_common_epochs`,
  `holders_on_a_longer_branch_count_only_if_it_has_the_pin`;
  `checks/regressions/abandoned_holders_count.py`.
