# An audit exceeded a low memory limit

- **Found by:** a model that read the code for [`audits_beside_stuck_stream`](audits_beside_stuck_stream.md).
- **How it showed:** one audit of a default epoch among 123 holders took a node to 95 MiB under a limit of 64.
- **Cause:** an audit kept all its symbols, about a third of an epoch, in the memory of a rebuild. A rebuild that does not fit is
  decoded on disk, but an audit was not.
- **Fix:** the symbols beyond half of the free decode budget move to a scratch file (`ReadJob::Spill`). The peak is 28 MiB. A failed
  read of that file ends the audit, and blames no holder.
- **Cost:** under a low limit, each audit writes up to a third of an epoch to the disk.
- **Left:** a symbol that cannot be written stays in memory, so that a node with a full disk still audits.
  `audited_symbols_stay_within_the_memory_without_a_scratch_file` is an expected failure.
- **Tests:** `audit_keeps_its_symbols_on_disk_only_if_they_exceed_the_memory`,
  `spilled_symbols_free_their_memory`, `spilled_symbols_verify_a_droplet_and_their_damage_blames_no_source`, `checks/regressions/audit_memory.py`.
