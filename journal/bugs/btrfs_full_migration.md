# The upgrade failed on a full btrfs volume

- **Found by:** a model that tested the store and disks.
- **How it showed:** The node exited 1 on a volume on which 43f87ef starts.
- **Cause:** the fallback overwrote `format` in place, which needs free space on a copy-on-write file system.
- **Fix:** the node starts without the migration, and writes `format` before it creates any other file.
- **Cost:** none.
- **Tests:** `migration_survives_a_failed_write_or_a_power_loss_at_any_step`,
  `checks/regressions/btrfs_full_migration.py`.
