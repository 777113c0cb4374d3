# A missing `IP_BIND_ADDRESS_NO_PORT` failed every dial

**Found by.** A model that ran the node under `qemu-user`.

**Symptom.** A node with a specific `--listen` could dial no peer.

**Cause.** The failure of an option that only saves ports was fatal.

**Fix.** The dial continues without it.

**Tests.** `source_ip_is_bound_if_the_kernel_lacks_the_option`.
