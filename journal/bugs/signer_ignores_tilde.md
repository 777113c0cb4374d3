# Two commands do not expand `~/` in `--genesis` (open)

- **Found by:** a model tester.
- **How it showed:** `sign-manifests` and `verify-proof` exited 1 for `--genesis=~/genesis.toml`, which the other commands accept.
- **Cause:** they declare the flag without `create_path_parser`.
- **Test:** `checks/regressions/signer_ignores_tilde.py`, an expected failure.
