# Continuing an output file

## Problem

An output file can hold 14 TB, and a restart must continue it without reading it again. A kill leaves a torn
record. A power loss can leave zeros in anything that was not synced. The data directory may be new, or its
headers may end before the file does. A file that is not this chain's output must never be truncated.

## Options

| Option | Result |
| --- | --- |
| Compute offsets from stored headers | Not built. A record has a certificate only if the store held one at the time, certificates vary in size, and a new directory has no headers. |
| Search backward for the last header | Not built. A body is opaque and may contain a valid record. |
| Follow the record prefixes, and verify the last 1 GiB | 216 to 218 ms for 3.2 GB. It takes one read per block, and trusts earlier bodies. Used when there is no checkpoint. |
| A checkpoint in the data directory | 0.6 to 0.8 ms for the same file after a clean stop. Chosen. |

Measured with `cargo bench -p cistern-node --bench executor -- resume` on 2 cores, file cached, three runs.

A checkpoint names the offset and the id of a record up to which the file is synced. A thread of its own syncs
after 256 MiB or 30 s, and at shutdown. Records after the checkpoint are verified in full, certificates
included: an empty body or a body of zeros passes its hash although zeros have replaced the signatures.

The syncs were expected to slow a rebuild to a file. On this shared VM the effect could not be separated from
the noise: three alternating pairs gave 0.52, 1.12 and 0.50 GB/s with them, and 2.68, 0.56 and 0.70 GB/s
without. CPU time varied from 0.6 to 3.5 s/GB over all runs to a file. It needs a quiet machine.

## Whose file it is

Opening only reads. The file is truncated when the store has the header before the position at which it
continues, and the ids match; that id commits to every earlier record. With a new directory this happens at
the first delivery, and a mismatch then stops the node with the file unchanged. Verifying certificates alone
would not do: it misses a fork, and the validators of a later height may not be known yet.

## Failed writes

After a full disk, the unwritten part of the torn record is kept and written first. Truncating and writing the
record again does not work for standard output, and skipping the written bytes of a new encoding is wrong if
the store has dropped the record's certificate in between.

## Limits

- Damage before the checkpoint, or before the last 1 GiB of a file with no checkpoint, is not found.
- If validators changed between the store's last header and the checkpoint, the records from the next
  certificate on are delivered again.
