# A reader's `rebuild --until-height` never exited 0

- **Found by:** a model that checked the record of clients' requests.
- **How it showed:** the output was complete, and the command exited 3 at its timeout.
- **Cause:** the goal also required `held_height`, and a reader holds no prefix.
- **Fix:** a reader's goal, and its error message, use `delivered_height` alone. It costs nothing.
- **Tests:** `reader_rebuild_ends_at_until_height`, `checks/regressions/reader_rebuild_until_height.py`.
