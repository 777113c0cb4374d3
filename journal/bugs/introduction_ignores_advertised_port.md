# Introductions named the listening port of a forwarded node

**Found by.** A model that tested networks and read field reports.

**Symptom.** Introduced peers dialed port 7410 of a router that forwards 17410.

**Cause.** The request always had the listening port.

**Fix.** A dialable node names the port of its record. An undialable one keeps the listening port, from which a
simultaneous open leaves.

**Tests.** `introduction_request_has_the_advertised_port_only_if_that_is_dialable` in `peers/tests/reachability.rs`, and
`checks/regressions/introduction_ignores_advertised_port.py`.
