# Continuing an output file

## Problem

An output file can hold 14 TB, so a restart should not read it again. A kill leaves a torn record, and a power loss can
leave zeros in anything unsynced. The data directory may be new, and anyone may have edited or replaced the file.

## What to verify

| Option | Result |
| --- | --- |
| Compute offsets from stored headers | Not built. Certificates vary in size and presence, and a new directory has no headers. |
| Search backward for the last header | Not built. A body is opaque and may contain a valid record. |
| Follow the prefixes, and verify the last 1 GiB | 216 to 218 ms for 3.2 GB. Released, and wrong: `rebuild` exited 0 over false bodies, forged tails and other chains. |
| Trust a checkpoint whose last record is still in place | 0.6 to 0.8 ms. Released, and wrong after any edit before that record. |
| Trust a checkpoint only while length, mtime and ctime match; else verify all against the stored headers | 1.6 to 4.4 ms, or else 0.97, 1.17 and 3.35 GB/s. Chosen. |

The command is `cargo bench -p cistern-node --bench executor -- resume`, with the file cached. The last row used 1.1 GB,
the dev profile and a loaded host.

The scan runs in the background as headers arrive, and is checkpointed at a stop. Slices ahead of it wait, or their
epochs might be fetched twice. File times cannot tell the node's last write from a later edit, so a crash before the next
checkpoint costs a full scan. A checkpoint therefore follows each delivery, where it used to follow 256 MiB or 30 s.

Syncs were expected to slow a rebuild. On a shared VM the effect was below the noise: 0.52, 1.12 and 0.50 GB/s with one
for each 256 MiB, and 2.68, 0.56 and 0.70 GB/s with none.

## What to do with damage

| Option | Result |
| --- | --- |
| Cut at the first invalid record | Released, and wrong: one flipped bit cut 1.4 GB to 6 MB, with no peer. |
| Repair each record as the scan meets it | Not built. A later refusal would leave a changed file. |
| Plan all repairs, then overwrite each record when its block is delivered | Chosen. |

A damaged prefix hides its record's length. The plan lays true records over the damage, with all stored certificates or
only the required ones, and accepts them if they end at a true header. A file with other certificates there is refused.
A power loss could zero the start of a new file, which would then look foreign, so the first batch is synced at once.

After a full disk, the unwritten part of the torn record is kept and written first: a pipe cannot be rewound, and a new
encoding may have another certificate.

## Decay

Decay changes no file time, so a trusted checkpoint hid it until someone ran `touch`. A scrub now circles through the
file from a cursor in the checkpoint. These were compared by argument.

| Question | Option | Result |
| --- | --- | --- |
| Budget of a start | Bytes | Not built: the time would vary thirtyfold between disks and block sizes. |
| | 3 s, or one pass | Chosen for `node`. `rebuild` [makes a whole pass](bugs/decayed_output_exit_zero.md). |
| After a find | Verify the whole file | Chosen at a start, since `rebuild` must not exit 0 over a file that is known to decay. |
| | Repair that region | Chosen for a running node, which would otherwise append nothing for hours at 14 TB. |
| Cursor | A new checkpoint layout | Not built: the upgrade would read every file in full. |
| | Appended to the old layout | Chosen. |

On one core, five starts on a file of 70,000 certified blocks took 3.1 to 3.3 s each, and left the cursor at heights 24,064,
49,408, 69,888, 24,320 and 49,664. A running node repaired a bit flipped under ext4 in a 30 MB file after 1.9 s.

## Limits

- One pass of the scrub over 14 TB takes at least 39 days.

## Decay that looks well-formed

Two kinds of decay parse as valid, and were refused or never repaired.

- A changed height in the first record looked like a file that starts later. An unchanged file now takes its first height
  from the checkpoint.
- A signature count of 0 looked like a record without a certificate and with a damaged body, so the repair had the wrong
  length. If the next record does not follow, the scan first tries the length with the certificate.
