# After a backlog of several epochs, followers fetched the oldest one last and reported it unavailable

- **Found by:** a model tester of the core, at d4ea747a.
- **How it showed:** a ledger's outage began within an epoch, and it then posted 7.5 epochs to one of 48 nodes. For 110 s the median follower's prefix gained no block, while it
  verified 300 later ones. About 20 followers reported `unavailable_height`, although the fed node had every block.
- **Cause:** [a former tail](../seal-during-join.md) is fetched with what the other requests leave, and the later raw epochs always took the only source. Once that fetch was given up, one moment
  without a free source counted as a stall since the start of the wait, because the watch ignored its own time of the last progress.
- **Fix:** an epoch of the window that precedes another raw epoch is requested before it, at the same priority. A stall counts from the last progress.
- **Cost:** a block that becomes unavailable during its fetch is reported up to 60 s later.
- **Tests:** `former_tail_precedes_the_later_epochs_of_a_backlog`, `search_timeout_starts_at_the_last_progress` and `checks/regressions/backlog_starves_former_tail.py`.
- **Not traced:** the tester also saw followers verify up to 1.5 times the chain's bytes, with or without a former tail.
