# With 64 connections, a drain among copied slices stalled

- **Found by:** a model tester of the change that makes a drain [check copied slices](key_copies_release_slice.md).
- **How it showed:** among 96 holders of copied slices, of which 86 are needed, a drain with `--max-connections 64` had checked 0 or 1 of 3 epochs after about 200 s. With no limit it exits 0 in 32 to 35 s.
  A plain `rebuild` with that limit stalled in one of six such networks, also with fbac5cc6.

| Cause | Seen as | Fix |
| --- | --- | --- |
| An audit closes a holder that has passed, whose other droplets would make the remaining samples verifiable. | 77 to 93 of 97 slices verified, where 87 are required | If the verdict depends on holders that were never asked, it visits the closed ones again, for as long as that verifies more. |
| A stalled rebuild replaced no peer once every address had been dialed. | No download after 6 MB of an epoch of 10 | It returns to the holders that it has tried. |
| The solver plans only with connected holders, and after one expiry it alone chose droplets. | Peers rotated, and none was asked | While holders rotate, the scheduler collects until it has full rank, or 20 s have passed without progress. |
| A new connection is on probation, and is asked only for verifiable droplets. A returning holder has sent all of those. | One epoch ended, and the next stalled just short of its size | Such a rebuild remembers the verified responses of each key. |
| Successors counted only while connected. With a third dissenting, a conclusive draw takes about 96, and the node has 39 sockets. | By calculation, and in a protocol test | A drain whose sockets are full replaces the peers that have answered. An agreement counts for 10 minutes, and dissent stays in the total. |

- **What failed:** visiting only the unsampled holders again changed nothing, since they were the ones still connected. The second and third fixes each moved the stall to the next cause.
- **Cost:** a repeated audit takes about 10 s a round, and one more request for each holder.
  Under such a limit, a drawn successor may have left up to 10 minutes before exit 0.
- **Tests:** `audit_returns_to_the_holders_whose_symbols_make_further_samples_verifiable`, `stalled_rebuild_visits_every_holder_again_after_its_link_was_down` and
  `default_drain_ends_beside_a_third_of_liars_and_not_beside_a_majority`. The third and fourth causes show only in `checks/regressions/connection_limit_stalls_drain.py`, whose drain took 100 s on loaded cores.
