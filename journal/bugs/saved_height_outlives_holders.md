# `saved_height` covered epochs that were at risk

- **Found by:** a model that read [each verdict that permits a deletion](../deletion-verdicts.md). It was shown in a protocol test only.
- **How it showed:** the status had `coverage_verdict: at risk` and a `saved_height` at the last sealed block. The manual prunes CometBFT through that height.
- **Cause:** it was the prefix of the stored marks, which never expire.
- **Fix:** while the verdict is "at risk", it ends before the audited epoch if that has failed, and before any epoch with too few claims. The marks stay, since repair needs them.
- **A first version** took every epoch with a bad estimate. Holders that failed the audit of one epoch then lowered the height below others that had just been proven.
- **Cost:** the height can fall, also after an audit during a partition, until the next audit.
- **Test:** `saved_height_ends_before_an_epoch_that_an_audit_finds_at_risk`.

## Between audits

The height still outlived its holders until the next audit, about every six hours.

- **Fix:** the node's own connections and dials are a sample of the holders. Once a fifth of those of 10 minutes have failed, it *recounts* 3 to 8 minutes later: it dials the
  holders as a census does, and the height ends before the first epoch for which too few answer. That repeats with a doubling delay until they suffice. A restart among departed
  holders triggers it too.
- **Cost:** up to 400 handshakes, and only on a node that has a `saved_height`. Liars among its peers can cause that every 3 to 8 minutes. After a longer outage of the node's own link, the height falls until the next recount.

  | Option, by argument | Why not |
  | --- | --- |
  | A census every 10 minutes | With 13% dialable, each of those would take five handshakes a second, at all times. |
  | Marks that expire after 10 minutes | A node proves each epoch once, so the height would nearly always be absent. |
  | Let the recount raise the alarm | Every outage of the local link would then start repairs and raw fetches. |

- **Tests:** `saved_height_falls_within_ten_minutes_once_the_holders_have_left`, `saved_height_falls_only_if_the_holders_that_remain_are_too_few`,
  `saved_height_falls_after_a_restart_among_departed_holders`, `node_among_stable_holders_does_not_count_them_again`.

### What remains

A loss that spared the node's peers was first left open, since only more dials can show it. But a node already dials one random address a minute to rotate its peers. Those
failures were too few beside its 10 connected holders. Each loss now causes dials to two further random holders, until a recount is due. If over half have left, those
multiply, and reach a fifth within a few timeouts. Among stable holders they cost nothing.

`saved_height_falls_after_a_loss_that_spares_the_dialed_holders` tests it. As an expected failure its dials never ended, which no transport does; they now fail after 5 s, and it
still failed before the fix.

It remains a sample. It takes longer the smaller the loss is, and a loss of under a fifth shows only in the next audit, as do holders that answer a dial but have lost their data.
