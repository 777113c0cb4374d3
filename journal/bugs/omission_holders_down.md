# A rebuild omitted the certificates of seeds that were down

**Found by.** Admitted in the journal of an earlier round; a model wrote the script.

**Symptom.** Three of five seeds refused or dropped TCP, and `rebuild` exited 0 without 596 of 600 certificates.

**Cause.** Only seeds whose handshake timed out counted as silent witnesses.

**Fix.** For the output of a full rebuild, every seed that is unreached or unresolved is a silent witness, unless the drawn
peers pass the sequential test. So is every dialed claimant that left before the output reached its interval, which a query
used to forget. That ends once the output is within 20 blocks of a live tip, since a follower must outlive its seeds.

**Cost.** A rebuild of a chain with uncertified blocks exits 3 if it knows under 16 subnets and more unreached seeds than
deniers. It succeeds without those seeds.

**Tests.** `unreached_seeds_are_silent_witnesses_of_a_rebuild`,
`holders_that_left_before_a_query_are_silent_witnesses_of_a_rebuild`,
`output_that_has_reached_the_tip_does_not_await_its_seeds`, and `checks/regressions/omission_holders_down.py`.
