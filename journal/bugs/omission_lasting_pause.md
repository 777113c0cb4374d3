# A rebuild omits the certificates of a seed that stays paused

**Status.** Open; no safe fix exists. `checks/regressions/omission_lasting_pause.py` is an expected failure.

**Found by.** Admitted in the journal of an earlier round; a model wrote the script.

**Symptom.** The only holder, one of three seeds, is paused for the whole rebuild. It exits 0 without those certificates.

**Why no fix exists.** Compare two networks of three seeds. In the first, two deny and the paused third has certificates. In the
second, no block has one, two seeds deny truthfully, and the third is a liar that accepts connections and stays silent. The
rebuilding node receives the same bytes at the same times in both: no header commits to a certificate, so nothing that it can
verify differs. With a third of its peers lying it must finish in the second, so it finishes in the first. A longer wait only
moves the limit, and an unbounded one lets one silent seed veto every rebuild.

**Failed attempt.** A rebuild accepted no denial while a seed accepted its connections and let the handshake time out, which is all
that tells a paused seed from a retired one. `omission_lasting_pause.py` then passed: exit 3, and no record without its certificate.
`checks/regressions/silent_seed_does_not_veto_rebuild.py` is the second network above, with a paused node as the liar. It failed:
exit 3 at the timeout after the first block of 600, where the present rule finishes. So did
`unreached_minority_seed_delays_the_output_for_one_budget`. One silent seed could thus veto every rebuild of a chain with an
uncertified block, and the change was undone. Any further attempt must pass both scripts.

**Seeds that refuse connections.** A restarted follower [waits for those that have claimed more](restarted_follower_forgets_holders.md) since
its start. The others may be down with certificates, or retired for good. In both cases it has the same directory, gets the same resets
from them, and the same denials from the rest. Waiting for them was the rule once, and
[stopped such followers](follower_waits_for_retired_seeds.md) without end. Storing their last claims would not help where the certificates
were posted while the follower was stopped, and would take away the restart that ends a wait for holders that are gone.
`--full-rebuild` still waits.

**What was done.** The seed is [awaited for 25 s](omission_paused_minority.md), which costs a liar's victim the same. If it answers
later but before the exit, the rebuild [exits 1](omission_denying_seeds.md). A repeated rebuild refuses the file.

Closed by the [certificate schedule](../certificate-schedule.md): a block waits for a scheduled certificate, and for no other.
