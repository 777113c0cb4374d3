# An import exited 1 if it could not encode an epoch with damaged headers

- **Found by:** a model tester.
- **How it showed:** a raw epoch had a damaged slice and a damaged segment of headers. An `import` that ended within that segment exited 1.
- **Cause:** all bodies were held, so the import encoded the slice, which needs all headers of the epoch.
- **Fix:** it logs the damage and leaves the slice to a later import or to the node.
- **Cost:** none.
- **Tests:** `input_may_end_within_the_damaged_headers_of_a_raw_epoch_without_a_slice`, `checks/regressions/import_fails_within_damage.py`.

Since headers must [link by hash](../pinned-block.md#anchors), such an import fails again, and names the height that it needs.
