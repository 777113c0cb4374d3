# An unavailable epoch stopped all minting

**Found by** a model that tested durability. While epoch 0 was unavailable, none of 128 joiners minted a later slice, and
turnover destroyed a saved epoch.

**Cause.** The store's epochs were fetched strictly in order, and the first kept the decode budget. Audits and repairs waited
for every missing slice.

**Fix.** `durability/postponement.rs` postpones an epoch that is found unavailable, for the store and the output, if peers
claim another needed epoch or an audit runs. It is retried once it is claimed, between two epochs, with a backoff. With no
other work the node keeps fetching it, so a partition heals as before.

**Cost.** The node drops its partial decoder. An output that resumes later downloads the epochs after the gap again. False
claims waste up to 60 s for each retry.

**Tests.** `unavailable_epochs_stop_no_later_slice_and_are_retried`, `an_unavailable_epoch_stops_no_audit`;
`checks/regressions/unavailable_epoch_stops_minting.py`.
