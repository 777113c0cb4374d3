# Bodies of another branch were returned

- **Found by:** a model that tested the operator's tools.
- **How it showed:** a follower was killed on one branch of a fork, and restarted on another. It returned bodies that
  failed their headers.
- **Cause:** bodies outlived their unsynced headers, and were held by height and checksum alone. A write was skipped if
  its key was indexed.
- **Fix:** bodies beyond the headers are held only once they match the new ones, and their `.complete` markers are
  removed. Every frame that a process finds on the disk is verified at its first read, which covers a second crash and
  directories that are already affected. A write supersedes a frame that differs. Segments beyond a lost tip had the
  same fault, and a replay now checks the parent id.
- **Rejected:** syncing headers before every body. It delays relay, and does not cover a damaged tip.
- **Cost:** one hash of a body at its first read after a start, or after its log left the cache of 16.
- **Tests:** `surviving_bodies_are_held_only_if_they_match_the_new_headers`,
  `marker_of_a_complete_log_does_not_outlive_the_tip`,
  `segments_beyond_a_lost_tip_are_replaced_by_those_of_the_new_headers`,
  `replay_stops_at_a_segment_that_forks_within_the_open_one`, `checks/regressions/stale_bodies_after_fork.py`.
