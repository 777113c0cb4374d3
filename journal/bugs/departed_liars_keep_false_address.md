# A false address outlasted the liars that set it

- **Found by:** a model tester of the change that [counts undialable peers](../undialable-votes.md), which caused it. No release has it.
- **How it showed:** seven subnets connected for a second to a node with four dialed peers, and named a false address. It still advertised that after 60 s.
- **Cause:** only a hello or a draw started an election.
- **Fix:** while a peer observes another address of the record's scope and family, each closed connection starts one too.
- **Cost:** that election reads every connection. A node whose peers agree runs none.
- **Left:** such liars still set the address of a node with under six drawn peers while they are connected.
- **Tests:** `false_address_ends_when_its_observers_leave`, `checks/regressions/departed_liars_keep_false_address.py`.
