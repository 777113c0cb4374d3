# A POST that overlapped a prune got 503

- **Found by:** a model that tested a ledger's backlog. Release 0.3.0 has it too.
- **How it showed:** a healthy node answered 503, and reported "the raw body at height N is not stored". The epoch was left pruned without its saved mark.
- **Cause:** a POST removes the saved marks of its epochs, and skips the bodies that are raw. A prune marks its epoch, and then deletes it. If the POST removed
  the mark in between, or with a later group of its records, its final check found heights that were neither raw nor saved.
- **Fix:** a submission and a prune exclude each other. A lock around each group would not cover the second case.
- **Cost:** a POST can wait for one prune, and a prune for one POST whose body has arrived.
- **Tests:** `prune_does_not_fail_a_submission_of_its_epoch`, `checks/regressions/prune_fails_post.py`.
