# After `import` as root, the service could not start

- **Found by:** a model that tested the operator's tools.
- **How it showed:** The unit's user got `Permission denied`, also after `verify --drop-damaged`.
- **Cause:** new files belonged to root, with mode 0600.
- **Fix:** what root creates in a data directory gets that directory's owner, the reserve for fork evidence included.
  Such a creation follows no symbolic link.
- **Cost:** one `fstat` for each new file.
- **Tests:** `files_that_root_creates_belong_to_the_owner_of_the_directory`,
  `checks/regressions/root_tools_break_service.py`.
