# A node had more peer sockets than `--max-connections`

**Open.**

- **Found by:** the model that ran the black-box scenarios in [the last check](../last-check.md).
- **How it showed:** in `archive`, a node with a limit of 64 had 66 to 80 peer sockets in 6 of 22 samples, on overloaded cores. It was seen in the one run that got that far.
- **Cause:** not traced, and no fix was tried. It is not known whether fbac5cc6 does the same.
- **Test:** `checks/run record archive`, which CI does not run.
