# A file that root opened for a service user worked once

- **Found by:** a model, in earlier testing.
- **How it showed:** the second `--output - >> FILE` exited 1 with "Permission denied".
- **Cause:** the node opened `/proc/self/fd/1` again for reading and writing, which checks the permissions of its own user.
- **Fix:** it then opens the file for reading only, and writes through the inherited descriptor. It clears `O_APPEND` there,
  because Linux would append the writes of a repair.
- **Cost:** none.
- **Left:** a file that the user cannot read cannot be verified. An empty one is written, with a warning that no command can
  continue it.
- **Tests:** `checks/regressions/inherited_output.py`, which needs root.
