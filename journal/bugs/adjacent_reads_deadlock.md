# Reads of adjacent blocks waited 30 s for each other

- **Found by:** a model tester. It is a regression from fbac5cc6.
- **How it showed:** with blocks of 2 MB and `--memory-limit 128MiB`, two ranges that started one height apart took 31.5 s instead of 1.5.
- **Cause:** the pieces of the upper body filled the budget for bodies, which lets only the lowest partial body continue. The scan of a gap ended at the lower
  body, for which there was no room, and never reached that one. A follower that is offered a body later than its successor stalled in the same way.
- **Fix:** after a height without room, the scan continues at the next partial body that may go on.
- **Cost:** none measured. The budget is unchanged.
- **Test:** `body_that_fills_the_budget_is_completed_before_a_lower_one_that_is_offered_later`, and the script of this name.
