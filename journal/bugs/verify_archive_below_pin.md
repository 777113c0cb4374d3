# An archive that ends below the pin was called invalid

- **Found by:** a model tester (clients, leads, operator's tools and long histories).
- **How it showed:** `verify --archive` exited 1 and `node --archive` refused to start, although the archive was intact and a peer had all
  headers.
- **Cause:** both linked the archive to the pin with its own records only. `verify` with `--from-epoch` also stopped its header sync below
  the pin.
- **Fix:** `verify` syncs the headers through the pin first, and falls back on the archive if the peers lack them; if neither reaches it,
  there is no verdict (exit 3). A node with seeds fetches the headers when its archive turns out to end too early, and then reads the
  archive again.
- **Cost:** with a pin, `verify --archive` downloads the headers below it twice, 88 bytes a block. That node scans the headers of its
  archive twice at its first start.
- **Tests:** `archive_below_the_pin_is_verified_and_served_with_the_headers_of_a_peer`, `checks/regressions/verify_archive_below_pin.py`.
