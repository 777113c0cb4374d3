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

A node learns of a departure only from a packet that it exchanges with that holder, or from a peer's unproven word. If a loss spares the holders that it talks to, it sees exactly what it sees without the loss,
so only more dials could help. A random loss of 57%, which ends rebuilds, spares four in five of 10 peers with a probability of 0.3%; a chosen loss can always spare them.
`saved_height_falls_after_a_loss_that_spares_the_dialed_holders` is expected to fail.
