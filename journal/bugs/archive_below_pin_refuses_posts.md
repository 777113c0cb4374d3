# A node whose archive ends below its pin refuses POSTs (open)

- **Found by:** a model that tested the fix of [verify_archive_below_pin](verify_archive_below_pin.md).
- **How it showed:** while no peer had the headers through the pin, the node answered every request with 503, also the POST of the missing blocks.
- **Cause:** the archive may be of an abandoned branch until headers link it. The node fetches those as a temporary node without an API, and only then imports the archive.
- **Failed attempt:** giving that stage an API, emulated by a run without `--archive` on the same directory. The POST of heights 300 to 399 got 409 and lowered the anchor from 399
  to 299. Anchors are only in memory, so the start with the archive that followed answered 503 again. A fix must import the archive within a running node, or keep its store
  open between the stages. A further `--archive` file with those blocks ended the wait.
- **Test:** `checks/regressions/archive_below_pin_refuses_posts.py`, which is expected to fail.
