# Version 2 of the data directory

## Problem

Release 43f87ef added certificate files and the fork halt under version 1. Release 0.1.0 opened such a directory, dropped
255 of 600 acknowledged certificates, and ignored the halt.

## Options

These were compared by argument.

| Option | Result |
| --- | --- |
| Version 2 in every preamble | Not built. Each frame header's checksum covers the preamble, so every log would be rewritten. |
| Only in `format` | Not built. Both releases adopt a directory without `format` if `identity.key`, `state` or `headers/tip` has their version, and an operator may delete the file that an error names. |
| In those four records | Chosen. `format` goes first, and the next start completes an interrupted migration. |
| A downgrade command | Not built. It could not stop 0.1.0 from opening the result. |

An atomic replacement needs a free block, and a node must start on a full disk. If it fails, `format` is overwritten in
place; the other three records identify the directory if that write is torn.

## As built: versions

The directory has version 3. Every command that writes migrates one of version 1 or 2, and `verify` reads it unchanged. The migration
replaces `format`, writes the superblock, and then removes `state` and the `holdings` records. It moves no blocks, and the next start
completes an interrupted one. On a full disk the node starts, serves and prunes, and finishes the migration once it has space.
Earlier releases refuse a migrated directory.

Commits 9c8b573 and 43f87ef kept no list of their files. Their directories must hold each unsaved epoch from the oldest raw one on, and
every certificate file if a schedule is declared, if the remaining files certify every block, or if only their summaries remain. An earlier epoch may have been imported
or deleted, so `next_height` returns to it until it is stored or found saved.
