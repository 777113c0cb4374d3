# A made-up record hid the holder of a joiner's slice

- **Found by:** a model, when an unrelated change made `joiners_copy_their_slices_among_liars_of_each_kind` fail. Before that change, its
  case with made-up records failed for 9 of 15 seeds. It was not run on processes.
- **How it showed:** a joiner received the record of its only honest holder many times, did not dial it, and began a rebuild after 10 s.
- **Cause:** a liar had signed a record of another slice for that address. A record with a valid signature yields only to the same key.
- **Fix:** a signed claimant in the response to a search replaces a reported record of another key and slice, if the address is untried.
- **Cost:** up to 8 more signature checks for each response.
- **Limits:** a made-up record can still hide the holder from the peers that the joiner asks, until they dial it. The joiner then rebuilds.
- **Tests:** that test, whose case now passes for each of 8 seeds, and
  `claimant_replaces_a_record_of_another_key_only_at_an_untried_address`.
  That limit is the expected failure `made_up_record_does_not_hide_a_reported_holder`.
