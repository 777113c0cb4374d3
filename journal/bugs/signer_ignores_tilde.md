# Two commands do not expand `~/` in `--genesis`

- **Found by:** a model tester.
- **How it showed:** `sign-manifests` and `verify-proof` exited 1 for `--genesis=~/genesis.toml`, which the other commands accept.
- **Cause:** they declare the flag without `create_path_parser`.
- **Fix:** they use it, also for `--key`.
- **Tests:** `commands_without_a_data_directory_expand_a_tilde`, and `checks/regressions/signer_ignores_tilde.py`.
