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
