# `verify` failed on a reader's intact directory

- **Found by:** a model that checked the record of clients' requests.
- **How it showed:** it exited 1 for missing slices, which a reader never has.
- **Cause:** the command did not read the mark of a reader's directory.
- **Fix:** with that mark it expects no slice. Any other role removes the mark. It costs nothing.
- **Tests:** `verify_expects_no_slice_in_the_directory_of_a_reader`, `checks/regressions/reader_directory_fails_verify.py`.
