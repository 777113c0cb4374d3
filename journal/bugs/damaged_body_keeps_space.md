# A restored body kept the space of its damaged copy

- **Found by:** the authors, who listed it as a known limit.
- **How it showed:** three restored 2 MB bodies left the directory 6 MB over its bound.
- **Cause:** the replacement is appended, and only whole tails of earlier generations were freed.
- **Fix:** the scrub punches a hole for a damaged payload once a later copy is durable and reads back.
- **Rejected:** writing the body in place: after a failed `fsync`, it would read back without being durable.
- **Cost:** a second scan of the frame headers in each scrub. File lengths, and so `stored_bytes`, still count the hole,
  and a file system without holes keeps the space until the prune.
- **Tests:** `damaged_payload_is_deallocated_only_once_its_replacement_is_durable`,
  `checks/regressions/damaged_body_keeps_space.py`.
