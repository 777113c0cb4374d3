# Late mounts, dropouts and bad sectors

## Problem

The store of 0.1.0 opened every file by path, and treated `EIO` as a fault to retry. A disk mounted after the start was
overwritten with another slice id, `ENOENT` during an unmount counted as damage, and one bad sector prevented every start
or was never repaired. A flipped bit in a frame header made the next append truncate confirmed bodies.

## Mounts

| Option | Result |
| --- | --- |
| Compare the path's inode before each write | Not built: a mount between the check and the write still overwrites. |
| `openat` from one descriptor | Chosen. It is safe by itself, but the node would fill a hidden directory, so the path is also compared each second. |
| Exit when the path changes | Only with `--output`. A service manager would restart the node into the empty mount point. |
| Close everything, wait for a `format` file, reopen | Chosen. After a forced shutdown of ext4 on a loop device and a lazy unmount, the node returned with all 400 raw blocks and 3 slices, on the same device and on a new one. |

## `EIO`

One error cannot tell a bad sector from a loose cable, so the store does not decide. It fetches the data again, deletes
nothing, and reads the file again every 10 s; whichever succeeds first wins. The whole device counts as failed if
uncached reads of `format`, `identity.key`, `state` and `headers/tip` all fail.

| Option for a log | Result |
| --- | --- |
| Rename it aside and copy what is readable | Not built: it needs an epoch of free space, and a rename fails if the inode is what is unreadable. |
| Continue in a new file, and index both | Chosen. No copy and no rename. |
| Correct single bits of a frame header | Not built: it does not help with a sector. |
| Search for later frame headers | Only for raw bodies, each verified against its block header, since a body can imitate a frame. |

## Dead bytes

The black-box check truncated an open 8.4 MB raw log to 2.6 MB. The node appended 1.2 MB at the old end, behind a hole.
The next start could not reach those frames and copied them to a new file, which exceeded the 1 MiB disk allowance.

| Option | Result |
| --- | --- |
| Check the file length before each append, and continue in a new file | Chosen. It costs one `fstat` per frame. |
| Truncate unreachable bytes once all bodies of the epoch are durable and read back | Chosen, since a damaged frame header also causes such copies. |
| Free only the bytes that a scan cannot reach | Built first. It left 1 breach of the disk bound in 8 `small` runs of the black-box check. |
| Also free copied frames, as soon as the epoch is complete | Chosen: 0 breaches in 12 runs. |
| Rewrite the live frames into one file | Not built: it doubles the epoch's disk use while it runs. |

## Wrong guesses

- The device probe was an `fsync` of the directory, chosen because the page cache can answer any read. XFS returns 0 for a
  clean directory without I/O. With a read as the probe, an idle node reported a failed loop device after 9.6 s on XFS
  and 9.5 s on ext4.
- The first retry forgot a header pack that was unreadable at the start, since no read had yet found a hole in it. The
  test that fails each file in turn found this.
- With a dead device, `local_error` appeared only for 5 s after each scrub. The store now remembers the failure, and
  probes the device until it ends.

## As built: mounts

While its disk is absent, a node reports `local_error` or closes its ports, and counts nothing as lost. It reopens a data
directory that is mounted at its path; `rebuild` and a node with `--output` exit 1 instead.

The running node then copies the headers, certificates, raw bodies and manifests of the hidden directory to the mounted one, and
its slices if that has the same slice id. It is down during the copy. What it cannot copy counts as lost, also after a restart.
A volume with another branch of a fork [halts](../docs/recovering.md#a-certified-fork) the node, also if only its pin shows that. The pin
of the hidden directory is copied too.

If the volume is full, read-only or of another genesis, the process keeps the hidden directory open. **Free space, run `mount -o remount,rw` or
replace the volume, and do not stop the node:** it restarts by itself to repeat the copy, and doubles a delay of 2 s after each attempt. It waits with
closed ports if it cannot open the volume or has `--output`. A stop makes a last attempt, and exits 1 if blocks stay hidden.

After an unmount of that volume, the node runs in its first directory again. With `--output` it waits for the next mount instead; restart it if none
follows.

If the volume has no data directory, the node creates one with its slice id. A node with pruned epochs reports `local_error`
instead while the volume lacks room for everything, and moves to it only when it stops.

A volume that covers the directory of a stopped node is a replaced disk: the node catches up from its peers or its ledger. The hidden
directory is unchanged, and returns after an unmount. `RequiresMountsFor=` in the systemd unit prevents this. Also, `node`, `rebuild` and `import`
exit 1 instead of creating a data directory at or below a mount point of `/etc/fstab` that is not mounted and contains no file.

A late mount of a subdirectory, such as `raw/`, is handled in the same way, unless it covers a mount of another device.
A file system that turns read-only still supplies its blocks.
