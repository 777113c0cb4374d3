# Holders that leave after a drain caused no recount

- **Found by:** a model that tested the fix of [saved_height_outlives_holders](saved_height_outlives_holders.md).
- **How it showed:** 10 of 14 holders ran `drain`, got exit 3, and were stopped anyway. Ten minutes later their seed still reported its `saved_height`.
- **Cause:** only the loss of a dialed holder that is not temporary counted. A seed's connections are inbound, and a leaving holder reconnects as temporary, so
  the failed dials after its stop did not count either.
- **Fix:** a hello counts as a loss, whichever side has dialed, if the node has reached a holder at that address, and the peer there is now temporary or has another key or slice.
- **Not chosen:** counting the end of each inbound connection. Every proof and audit of another node opens and closes one.
- **The same kind,** found by reading:

  | Mistake | Fix |
  | --- | --- |
  | A restart discarded a scheduled recount, and the addresses that had failed caused no second one. A node that restarted every two minutes never recounted. | Its time is stored with the alarm. After a restart it waits at least 20 s. |
  | An audit's verdict counted a holder that had passed, and had then declared that it leaves. Only its marks did not. | The verdict omits it too. One that just disappears still counts for that audit, as it would if it left a second later. |
  | A loss that spared the node's peers showed only in the one dial a minute that rotates them, which never reached a fifth. | [Each loss causes two further dials.](saved_height_outlives_holders.md#what-remains) |

- **Cost:** one write of the alarm's blob for each recount. The address book does not store who is temporary, so a restarted node that meets an archive or a reader again may recount once.
- **Tests:** `saved_height_falls_once_inbound_holders_have_begun_to_leave`, `saved_height_falls_on_a_node_that_restarts_before_each_recount`,
  `audit_reports_no_slices_of_holders_that_have_begun_to_leave`; `checks/regressions/leaving_holders_cause_no_recount.py`.
