# `verify` and `import` hid that a directory below its pin was on another branch

- **Found by:** a model tester.
- **How it showed:** `node` refused the directory, and `verify` then exited 0. `import` of the true files said that they were "on another branch".
- **Cause:** the hash links that had refuted the directory were only in the node's memory. `import` meets the conflict before the pin, and took
  the stored headers for the pinned branch.
- **Fix:** the store records the pin and the refuted block in `blobs/pin-conflict`. Every command refuses the directory while it has both. Without that
  record, `verify` prints `unlinked`, and `import` names the directory as a possible cause.
- **Not done:** exit 1 for every unlinked directory. Most are only behind their pin.
- **Cost:** one blob, which earlier releases ignore. A full disk loses it.
- **Test:** `every_command_names_a_directory_of_an_abandoned_branch_below_the_pin`.
