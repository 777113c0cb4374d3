# Features that were not merged

`experiments/unmerged-features.patch` applies to ddf3207. It has manifests without signatures, an archive server, one peel
session for reads and rebuilds, and changes to serving, the link window and the simulator. It was set aside because ddf3207
had over 100 reproduced bugs, and the patch adds two that break invariants: victims of one eclipse ban each other, and a liar
can fix a joiner's slice id. Its archive server has since been [ported](archive.md).

**Its journal entries are not merged either,** and their figures describe no release. They are in the patch:
`disputed-manifests`, `dunmere`, `id-draw`, `link-window`, `peel-session`, `relay-and-history` and `thin-holders`, and
additions to 15 others.

The bugs of ddf3207 that this work found have their own files in [bugs/](bugs).
