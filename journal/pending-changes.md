# Changes that are written and not merged

None of these has passed the whole test suite. Each patch in `experiments/` is for `git am -3`.

| Patch | Contents | State |
| --- | --- | --- |
| `pending-old-directories.patch` | Slot 0 of an old slice is checked against the headers. A drain covers the slices of unsaved epochs. | The first misses about one epoch in 1,024, and shards. The second fails its script: the drain reports a running successor as not connected. |
| `pending-archive.patch` | Further work on seeding a network from an archive. | It conflicts with d884c11, and has no recorded result. |
