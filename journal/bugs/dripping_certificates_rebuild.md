# A dripping host stopped a rebuild at the certificates

**Found by.** A model that tested with lying peers.

**Symptom.** One nearby host with 32 keys and no data kept a rebuild from certificates that all honest peers had.

**Cause.** A response that was almost complete could be hedged only to a much faster peer, which was always the host's next
key.

**Fix.** A request keeps its interval from other peers only until the progress timeout of the fetch engine, whatever bytes
arrive. The next peer is drawn by subnet, and the connections of a subnet take turns. The time grows with each open request
for the interval, since the local link may be the cause.

**Cost.** Certificates from a slow peer may be downloaded twice.

**Tests.** `dripping_host_does_not_keep_a_certificate_from_honest_holders`, and
`checks/regressions/dripping_certificates_rebuild.py`.
