# Joiners stored a saved epoch raw, because they could not ask its holders

- **Found by:** the [run on 500 machines](../stampede-time.md#who-passes-the-storage-cap), in which 114 joiners passed the storage cap by up to 205 MB, and a model that wrote the script.
- **Causes and fixes:**

| What a node did | Cause | Now |
| --- | --- | --- |
| A returning node wrote the rest of its partly raw epoch. | Its decoder waited at most 30 s for a proof, and 4 s if no uplink was full. | It writes only if the challenge has stalled, and either no holder is loaded or remains to be asked, or the known peers are too few in any case. Failed dials defer nothing, and gossip at most [10 minutes](one_raw_copy_spreads_saved_epoch.md). |
| Its proof never ended among full holders. | Samples expired after 30 s, while a refusing holder is dialed again every 8 s. | Such a wait extends the challenge, to at most 10 minutes. |
| A newcomer copied the old tails of returning nodes. | `is_kept_raw_by_most_holders` counted any overlap, and the load of holders was hidden by other joiners among the peers. | A peer counts only with the whole epoch, less the newest 20 blocks. The load is that of the dialed holders. |
| A joiner that had delivered the just-sealed epoch downloaded 67 to 140 MB of it raw. | Retention selected it, while its complete decoder waited for a proof. | A partly raw epoch that retention or an audit finds unsaved is written from the decoder at once. |
| An audit among full holders found every epoch unsaved, and raised the alarm (seen in a test). | A refusal carries no announcement, so the holder did not count. | It counts as a congested one does: against the alarm, and toward no proof. |

- **Memory:** after 30 s, the waiting decoder yields to any consumer's next epoch. The part then stays on disk, and the epoch is rebuilt again at the end of the join.
- **What liars gain:** those that refuse dials, beside enough claims, keep a node from completing a part by this path. It still does if most holders keep the epoch raw, or
  once three audits have verified too few slices.
- **Tests:** `durability/overload.rs`; `checks/regressions/stampede_stores_decoded_epoch.py`.
