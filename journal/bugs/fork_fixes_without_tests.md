# Seven parts of the fork fixes had no test

- **Found by:** a model that disabled 27 parts of commits 42983f4 and 0253593, one at a time, and ran their Rust tests.
- **How it showed:** the tests failed for 20 parts, and passed without each of the other seven. No part was faulty.
- **Cause:** most tests were written after their fix, and never run without it.
- **Fix:** six new tests. Each fails without its part.

| Disabled part | Test |
| --- | --- |
| Retired validators halt a `rebuild`; only from its start height on | `retired_validators_halt_a_rebuild_only_at_a_height_that_it_lacked_at_its_start` |
| `fork-evidence.retired` keeps the first fork | `second_fork_of_retired_validators_does_not_replace_the_evidence_of_the_first` |
| The current validators never count as retired | `current_validators_are_not_recorded_as_retired_if_a_later_certificate_is_false` |
| A matching header renews the deadline of a ban | `each_matching_header_of_a_slow_search_postpones_the_ban` |
| A header of a cleared branch cancels that ban | `search_that_reaches_a_cleared_branch_ends_without_a_ban` |
| A failed survey advances every subnet | `failed_survey_counts_for_every_subnet_that_offers_its_interval_next` |
