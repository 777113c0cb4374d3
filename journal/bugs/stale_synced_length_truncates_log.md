# A stale synced length made a log truncate confirmed bodies

- **Found by:** a model that fuzzed the operator's tools with lost sector writes, in 8 runs.
- **How it showed:** the disk had dropped the write of a raw log's first sector, and one later sector was damaged. `verify --drop-damaged`, or
  a plain start, then truncated the log there: 9 intact, confirmed bodies of 20.
- **Cause:** an invalid frame beyond the synced length was taken for the remains of a crash, and all that followed it for unconfirmed.
- **Fix:** a file is truncated only if the invalid frame is known to be its last, as after a kill or on a full disk. Otherwise it is kept, the log
  continues in the next generation, and the salvage recovers the later bodies. If the tip is stale too, the salvage runs when the headers return.
- **The same mistake in the first sync:** that sync writes the seemingly unsynced frames again, and truncated the log at one that had decayed since the open. A model
  found that by reading, and a test lost 5 intact bodies of 10. The sync now copies the later intact frames to a new generation, so on a full disk it fails until there is space.
- **Not chosen:** asking the superblock which bodies are confirmed. It can be as stale as the log, and says nothing of header packs.
- **Cost:** a power loss that leaves a hole in unsynced frames keeps those bytes until the epoch is complete, and the next sync copies the
  unsynced frames before the hole.
- **Tests:** `intact_bodies_after_damage_survive_a_stale_synced_length`,
  `intact_bodies_survive_damage_between_an_open_with_a_stale_synced_length_and_its_first_sync`, `checks/regressions/stale_synced_length_truncates_log.py`.
