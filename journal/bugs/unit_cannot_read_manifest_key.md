# The packaged unit could not read a manifest key

**Found by.** A model that tested the failures of other systems' field reports.

**Symptom.** With the example of `manifest_keys` and a key from `generate-key`, the node exited.

**Cause.** The key has mode 0600, and the unit has `DynamicUser=yes`.

**Fix.** The example names the key as a systemd credential, and the unit, the configuration and the manual give the
`LoadCredential=` line. It is not active by default: a missing file would stop the unit of every node that does not sign.

**Tests.** `checks/regressions/unit_cannot_read_manifest_key.py`, in which `setpriv` and a copy stand for systemd. It has not run
under systemd.
