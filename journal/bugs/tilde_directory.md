# `~/cistern` created a directory named `~`

**Found by.** A model that reviewed the known issues.

**Symptom.** `data_dir = "~/cistern"` put the data under `~` beside the configuration file. `--data-dir=~/cistern` did
the like.

**Cause.** Only a shell expands `~`, and not after `=`.

**Fix.** The path keys, their flags, `--config` and the directory of `init-network` expand `~/`. `~user` is refused.

**Cost.** If the path also exists under a directory named `~`, as an earlier release left it, the command exits 2 and
names both spellings. Expanding it would hide that data.

**Tests.** `tilde_is_the_home_directory_unless_a_directory_of_that_name_has_the_path`.
