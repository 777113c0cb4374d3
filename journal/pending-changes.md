# Changes that are written and not merged

None of these has passed the whole test suite. Each patch in `experiments/` is for `git am -3`.

| Patch | Contents | State |
| --- | --- | --- |
| `pending-archive.patch` | Further work on seeding a network from an archive. | It conflicts with d884c11, and has no recorded result. |
