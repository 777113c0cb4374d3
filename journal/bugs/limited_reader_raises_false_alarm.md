# A node with few connections and busy readers reports `at_risk` (open)

- **Found by:** a model that tested the coverage verdicts.
- **How it showed:** with 124 live holders and 90 required, a node with `--max-connections 64` whose client repeated a stream reported "55 verified distinct
  slices of 74 claimed" and no `saved_height`, in several audits in a row. b82c1f3b has it too. The error deletes nothing.
- **Probable cause** (read, not proven): `Coverage::poll` discards a result that `depends_on_undialed_holders` only if `audit.has_waited`. An audit that
  starts between two reads also shares its dials with the later one, and so meets too few holders.
- **Not built:** dropping the condition `audit.has_waited`. It would discard more audits, and could hide a real loss from such a node. It was also proposed
  after the code was frozen.
- **Test:** the expected failure `checks/regressions/limited_reader_raises_false_alarm.py`. The tester saw it fail on two builds, and its control pass on one.
