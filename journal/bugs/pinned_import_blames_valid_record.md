# `import` blamed an intact record for a wrong pin

- **Found by:** a model that tested the operator's tools. Release 0.3.0 has it too.
- **How it showed:** with a mistyped pin at height 600 and a handover below it, `import` called the record at 512 another block, and did not name the pin.
- **Cause:** the store cannot know a batch's validators below a pin, and that case reported the ids of the conflict as those of the batch's first record.
- **Fix:** the error has the conflict's own height, and names both causes.
- **Cost:** none.
- **Tests:** `import_names_a_wrong_pin_that_follows_a_handover`, `checks/regressions/pinned_import_blames_valid_record.py`.
