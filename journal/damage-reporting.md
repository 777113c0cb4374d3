# Telling damage from absence

## Problem

A node reported the chain as ending before its first damaged header. One flipped bit hid 1,499 acknowledged blocks with no
error, streams ended cleanly at the damage, and `next_height` skipped it. A segment could be restored only whole, so
requests of 100 blocks got 503. After a late mount, acknowledged blocks gave 404 on a ready node.

## Options

These were compared by argument, not measured.

| Question | Option | Result |
| --- | --- | --- |
| Reporting | Repeat a failed-job event each second | Not built. While one lasts, the protocol reports no height as unavailable, so reads would hang. |
| | Ask the store for each status | Chosen. The error starts and ends with the damage. |
| Part of a segment | Keep it in memory | Only for retired validators, with a 409. A 200 promises durability. |
| | Append each longer prefix to the pack | Not built. Requests of one block would leave about 8 MB of dead frames. |
| | One record that is replaced | Chosen. |
| A lost tip | Any body beyond the last header | Not built. A kill leaves such bodies too. |
| | Durable bodies beyond it while the tip file is unusable, or slices beyond it | Chosen. A blob keeps the height, because the next sync replaces the tip. |
| A late mount | Copy the hidden blocks | Not built. It needs two open stores, whose chains may conflict. |
| | Record the hidden height in the same blob | Chosen. |
| A vanished subdirectory | Reopen the store | Not built. During `rm -r` of the whole directory, the node would close its ports and report nothing. |
| | Create it again, and count its files as damaged | Chosen. |

## Limits

- Damage that nothing has read is unknown. Headers are checked at 16,384 a second after a start, and then by the scrub.
- Lost bodies are tracked in memory. After a second restart, a sealed epoch whose whole log was deleted looks imported.
- Intact blocks after a damaged header get 503 too, since the protocol delivers only from a gapless chain.
