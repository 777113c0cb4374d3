# The superblock: loss is required minus present

## The problem

Release 0.2.0 told a lost file from one that never existed by seven records: `state`, two copies of `holdings`, `holding-details`,
`lost-tip`, `sealed-epoch-count` and `manifest-epochs`, with a rollback marker and a reserve file. A missing record meant "nothing was
held", so a fault that took a record together with the data hid the loss. Heuristics covered parts of that: the count in a damaged
certificate file, the density of its neighbors, and prefixes of 1,024 block ids. Each ended some loss too early or never.

## The design

One record states what the directory must hold. With no valid copy, everything that is not proven saved is required.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Copies | Three files, overwritten and synced in turn, the newest last | A rename needs free space. Writing two of three saves a sync, but the survivor of a double fault could then lack a halt. Copies in subdirectories could be replaced by those of another directory through a late mount. |
| A torn copy | Repaired without a report | Reporting it would make `verify` exit 1 after an ordinary power loss. |
| Size | 1,024 ranges a set, under 200 KiB. Required sets lose their shortest gaps, and released ones their shortest ranges. | Refusing an update would stop a fragmented node. |
| Certificates | Run-length masks for the intervals that the summaries file lacks, filtered by the schedule | A mask for every interval is 900 KB on an irregular chain of 7 million blocks. |
| A damaged payload, which an open indexes as present | Its epoch is marked, and the open reads that log | A list of lost heights; reading every unsealed log at each start. |
| Migration on a full disk | The superblock stays in memory, and a prune writes it after freeing space. A crash in between overstates a loss. | Reusing the block of `state` in place: a torn write would lose all marks. |
| 404 | Only from a node that has been ready since its start | A stored flag for "was ready once": a volume with an older, valid directory has it set. Requiring readiness now gave 503 as soon as a chain stalled. The remaining cost is 503 after a restart on a stalled chain. |
| All copies unreadable | They are renamed before the first write, and merged by the first start that reads them | Overwriting them lost the pin, the halt and all marks to one transient `EIO`. Refusing to start makes a bad sector an outage. |
| Unsaved epochs without bodies, in a directory without a file list | `unknown_heights`: `next_height` returns to them, and no damage is reported | Skipping them hid deleted logs. Counting them as lost makes `verify` fail on every intact importer. The cost is that an importer's ledger posts its unsaved history again, which gives that history a raw copy. |
| `next_height` | An epoch behind the ledger is excused if it has a slice and lacks no required body | The old rule also asked for 200 offers if the epoch was partly raw, which 60 peers cannot give. A restoration that is interrupted must now be resumed by its client. |

## Wrong guesses

A sole copy was first overwritten in place, so that a nearly full disk could still update it. The test of a power loss at each write of the
migration tore it. A sole valid copy is now only replaced by a rename.

The migration first required every certificate file of a directory without `holdings` whose remaining certificates were dense. The oldest
fixture refuted it: 9c8b573 keeps every certificate of the open segment and writes no file. Its directory equals one of 43f87ef that has
lost all its files. The rule now needs a surviving file or a schedule.

## Limits

In each case, the directory equals an intact one, so no rule can report the first and spare the second.

- **Damage that nobody has read.** Bytes show their decay only to a read, and can decay between any read and the response. No read returns
  them, the first read reports them, and the scrub bounds the delay. Reading all unsaved bodies for each POST took
  [109 to 144 ms instead of 16 to 31](bugs/unread_damage_skipped.md) with 1 GB, and only shortens the window. A 200 promises durability on a working disk.
- **A directory that is covered while its node is stopped.** The next process [cannot see below the mount](bugs/late_mount_hides_blocks.md), and nothing
  is destroyed. The defect was the 404, which is now 503 until the node is ready. A node whose volume is under 20 blocks behind, and
  whose peers have no later block, is rightly ready, and answers 404 for those blocks.

## Still open

**Certificate files that were deleted under 43f87ef, without a schedule,** are a [known issue](../docs/known-issues.md#lost-data). Four traces reveal them:

- An entry of `certificate-summaries`, which that commit wrote after each 256 changed files.
- That file itself, even if damaged, when no certificate file remains.
- Remaining files that certify every block.
- A peer. The node [fetches](bugs/upgraded_joiner_omits_certificates.md) what any peer claims before it returns an inherited block without a certificate.

Without all four, the directory is an intact one. The fixtures of 43f87ef and 9c8b573 in `crates/store/tests/fixtures` differ only in their random
identity and in the one certificate file: deleting it turns the first into the second, which must open whole and return its blocks. A sparse ledger's directory
without one file is likewise that of a ledger without certificates in that interval, which must return what it holds. No rule can report the first of each pair
and spare the second. This release deletes nothing there, and a schedule reveals the loss at any later start.

A second model failed to refute that: a deletion changes only the directory's modification time, as each write of a new file and most copies do.
A script could delete the file, but no release could pass both it and the test of the intact directory.

The dense rule errs the other way for a directory of 43f87ef whose certificates start exactly at an interval. It withholds the earlier blocks until a schedule is declared.

## As built: the superblock

One record has the node's durable state: the slice id and its status, the durable tip, the pin, the halt, the leaving mark, the
verified and the saved epochs, and the bodies and certificates that syncs have acknowledged. **Data is lost if the superblock
requires it and it is not present.** A saved epoch requires no bodies, and a [schedule](../docs/certificates.md) none of the certificates that it omits.

Each copy has a checksum and a sequence number, and takes 8 to 200 KiB. An update overwrites them in turn, so it needs no free space
except on a copy-on-write file system. A node repairs a damaged copy from any other.

With no valid copy, the state is unknown. No epoch is saved or verified, so every body and certificate that the node lacks counts as
lost until it is stored again or its epoch is found saved, and an `import` keeps them raw. The slice files supply the slice id.
Repeat any `clear-fork` or `drain`. Copies that are only unreadable are renamed to `superblock.3` and later, and the first start that can
read them merges them.
