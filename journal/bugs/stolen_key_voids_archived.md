# One stolen key voids what a threshold has signed

- **Found by:** a model that tested joins, on fbac5cc6.
- **How it showed:** a peer with one key of three signed an empty page in the maximum generation. Each later volunteer stored all history. The same
  voids manifests and bundle roots.
- **Cause:** only each key's newest statement counted, and history has exactly a threshold of signatures.
- **Fix:** an entry that a threshold has signed in one generation stays attested while one signer upholds it and fewer than a threshold have left that
  generation. A node keeps the [superseded statements that prove it](stolen_key_evicts_superseded.md), in a file that earlier releases ignore, and serves them first. A node that
  heard the stolen key first finds a *dispute*: a key lacks an unattested entry of another, although its page is no older. It asks random peers for
  the superseded statement, with a delay that doubles from 0.1 s to 10 minutes, and its join waits up to 60 s. No message changed.
- **Test:** `one_key_does_not_void_what_a_threshold_has_signed` in `crates/code`,
  `node_that_first_hears_a_stolen_key_fetches_the_statements_that_it_has_superseded` in `crates/protocol/tests/protocol/statements.rs`,
  `manifests_outlast_a_statement_of_one_stolen_key_on_disk_and_reach_a_joiner` in `crates/node/tests/node/manifest_keys.rs`, and the script.
  `a_replay_does_not_undo_a_retraction_or_a_change` asserted that one key of three voids an entry; two keys now do that there.
  `a_replay_does_not_undo_the_retraction_of_one_key_while_another_upholds` has the case of one key.
- **A mistake:** the first version dropped a superseded page that the next generation repeated, so two steps voided it. The first test found that.
- **Cost:** a retraction needs a threshold of keys, or all signers of the entry.
- **Rejected:** signing again with the same key, which a full false page in the maximum generation defeats. Counting a key with a higher generation as
  a former signer, with which one key could attest alone after an honest retraction. Countersigning by the third key, which vouches for what it has
  not seen.
- **Still open:** signers whose generations differ, as after a replacement, have no such protection. Once a key that has retracted is replaced, a
  stolen key and a replay can revive the retracted entries, which were saved. Nodes of 0.3.0 keep the bug.
  Generations are the only order among statements, and each key has its own. Counting a superseded statement beside another generation would let
  one key and a replay undo an honest retraction, and counting a removed key's retraction would give that key a vote again. A fix needs statements
  that name the other keys' generations, which is a new format. Both cases have an expected failure in `crates/code`.
