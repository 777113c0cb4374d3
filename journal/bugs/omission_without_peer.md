# A node without a peer serves blocks without the certificates of its seed

**Status.** Open. The only fix trades this omission for a refusal that may never end. `checks/regressions/omission_without_peer.py` is an expected failure.

**Found by.** Admitted in the journal of an earlier round; a model wrote the script.

**Symptom.** A node got its blocks without optional certificates, and its only seed, which has them, is down. A stream from the
API ends cleanly without them.

**Why no rule serves both.** In [uncertified_block_waits](uncertified_block_waits.md) a node also has posted blocks without
certificates and a seed that refuses connections, but those certificates never existed, and the read must succeed. What the
two seeds hold is the only difference that matters, and neither node can observe it. A rule must therefore fail one case.
Refusing is never a wrong answer, but would make intact blocks on the node's own disk unreadable for as long as a seed is gone, which may be for good.

**Failed attempt.** A read was made to wait for a peer, as the output does. This script passed, and `uncertified_block_waits` failed
with 503 for a block that the node's own ledger had posted.

**Rejected.** Refusing only while no peer has been heard since the start passes both scripts, since only one of them restarts
its node. It then fails the other case after a restart. A bounded wait delays every such read, and still omits after a longer outage.

**What holds.** The blocks are correct, nothing is lost, and the same read has the certificates once the seed is back. The
node's own `--output`, whose records cannot be read again, waits for a peer.
