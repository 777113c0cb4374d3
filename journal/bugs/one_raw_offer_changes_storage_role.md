# One raw offer makes storage nodes act as full ones

- **Found by:** a model tester of the change that [counts undialable peers](../undialable-votes.md). The bug is older.
- **How it showed:** 45 dialable `storage` nodes had saved every epoch, and one full node offered all raw. The roles changed every few seconds, and 44 acted as
  full nodes after 100 s. It costs traffic, and loses nothing.
- **Cause:** `storage` nodes outvote a full peer only if the reached holders may save the epoch. Former peers add no slice to that count, and ten connections never suffice.
- **Fix:** a raw majority of the full peers acts at once only on a node that has had at most five dialable peers for 2 s. Elsewhere it starts a
  census, at most every 10 minutes. The third newest epoch of the last census or audit then decides. Its two newest do not, since they are often saved later,
  and one offer would change the role once they had become the third.
- **Rejected:** counting former peers, since a node that has just started has reached about ten. A census alone delays the copies in a small network by 139 s.
  Counting only outbound peers failed the script: a seed has few, since the others dial it first.
- **Cost:** a drawn liar causes one census every 10 minutes. A network that shrinks below the rule but not to a few nodes gets its raw copies
  on storage nodes up to 12 minutes later.
- **Tests:** `one_drawn_raw_offer_does_not_change_the_role_of_a_storage_node_in_a_saving_network`,
  `drawn_raw_offer_changes_the_role_of_a_storage_node_soon_after_the_holders_have_left`, `checks/regressions/one_raw_offer_changes_storage_role.py`.

## Still open

On loaded cores, one or two of the 45 nodes still act as full ones for up to 20 s, about half a minute after 15 of them have restarted. None stored a raw epoch.
The script failed 2 of 2 runs on e506c418, and one each on b82c1f3b and 90ee3caf. It passed one run on aa9bd8a1. The cause was not traced, and no fix was tried.
The nodes log `has_unsaved_epoch=true`, so either a census or the rule for few peers decides. The script is its expected failure.
