# A read made the output omit certificates

**Found by.** A model that tested durability.

**Symptom.** After one API read while the seed was paused, `--output` lacked 99 of 100 certificates.

**Cause.** All streams shared one query for each interval, under the rule of the stream that opened it. A read accepts that
there is no peer; the output must not.

**Fix.** Reads and the output have separate queries.

**Cost.** None.

**Tests.** `output_and_read_of_one_interval_do_not_share_a_denial`, and
`checks/regressions/read_makes_output_omit_certificates.py`.
