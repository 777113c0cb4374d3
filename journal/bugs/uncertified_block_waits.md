# A read inherited the wait of the output

**Found by.** Admitted in the journal of an earlier round; a model wrote the script.

**Symptom.** With its seed down, a node with `--output` answered 503 for a block on its own disk.

**Cause.** The reverse of [read_makes_output_omit_certificates](read_makes_output_omit_certificates.md): the output had
opened the shared query.

**Fix.** Reads and the output have separate queries.

**Cost.** None.

**Tests.** `output_and_read_of_one_interval_do_not_share_a_denial`, and `checks/regressions/uncertified_block_waits.py`.
