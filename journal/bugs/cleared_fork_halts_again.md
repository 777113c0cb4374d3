# A cleared fork halted the node again

**Found by.** A model that tested the operator's tools.

**Symptom.** After `clear-fork`, any peer that still held the abandoned branch halted the node.

**Cause.** Nothing read the cleared evidence.

**Fix.** The first line of each cleared evidence file names one abandoned block (`fork/cleared.rs`), so files of earlier
releases count too. Headers that contain that block, or lie wholly below it, are ignored. Their sender gets no ban and
no further request, and is still served, so that it halts. For headers wholly above it, the node requests the sender's
header at that height. If that is the held one, it bisects for the height at which the branches part. It halts only on
headers that provably are on no cleared branch, so a liar that keeps the abandoned branch cannot halt it.

**Rejected.** Ignoring all conflicts up to the tip at the time of `clear-fork` misses a third branch, and a longer
abandoned branch would still halt the node.

**Cost.** A third branch that ends below the recorded block looks like a prefix of the abandoned one, and is ignored;
the operator has chosen the held chain at those heights. `import` and a POST cannot be asked for earlier headers, so
records wholly above the recorded block still halt. So does a fork whose evidence text was lost on a full disk, or
deleted.

**Why both stay.** The evidence has the [first and the last](third_branch_below_cleared_fork.md) differing block that the node received, which
from a peer are often one. A header below the first, or one that descends from it and is below the last, belongs
to that branch or to a third one, and only the headers in between, which the evidence lacks, tell which. Halting on it would
let any peer with the abandoned branch halt the node once for each height. Bisecting first would reduce that to one more halt for each
cleared fork, which is still the bug above. Delaying the first halt until a search has found the branch's first block would leave a node
serving beside a proven fork, for as long as the peer withholds it. Likewise, posted records above it belong to that
branch or to a new fork. Refusing them without a halt would hide every later fork that a ledger posts. Answering 409 with the
recorded height was considered too: after a repeat of held blocks `next_height` is the tip again, so a new fork would loop
and never halt.

**Failed attempts.** Both were built, run on processes with evidence for height 60 of a branch that parts at 50, and undone.

| Attempt | It fixed | It broke |
| --- | --- | --- |
| Below the recorded block, bisect for the branch's first block, and halt unless the evidence names it | A peer with a third branch through 55 halted the node. | So did a peer with the abandoned branch through 55, which is the original bug. |
| Answer a POST above the recorded block with 409 and the height before its first record, until it reaches that block or the held chain | A feed of the abandoned branch got 400 and halted nothing. One of a new branch that obeyed `next_height` halted the node. | A single POST of a new certified branch halted nothing. That trades a needless halt for a missed fork. |

**Collecting more of the abandoned branch** is the only way out, since either verdict is wrong in one of two runs that differ
only in headers that the node never received. No source of those headers is both safe and sufficient.

| Option | Why it fails |
| --- | --- |
| Request a range of headers, not one, from a peer whose tip differs | The halt then waits for a batch, up to 44 s at 2 kbit/s, which restores [fork_slow_peer](fork_slow_peer.md). |
| Fetch them after the halt, while the node still serves | The peer disconnects once both sides have sent their evidence, and 0.1.0 exits after 3 s. Withholding the evidence until the fetch ends keeps the other branch ready beside a proven fork. A POST and an `import` have no peer to ask. |
| Remember each refused descendant of the recorded block | It is safe, but covers only a feed that skips no block after a 400. One that resumes at `next_height`, or the next archive file, starts above a gap. |
| Answer 409, and halt unless the missing records follow in time | The node serves beside a possible new fork meanwhile, and a kill loses that state. A feed that does not go back halts it as before. |
| Let `import` refuse such records without a halt | A new certified fork would then leave no evidence, and the next start would be ready. |
| Halt on two different headers at one height below the recorded block | One of them is a third branch, but that needs a peer of the abandoned branch too, and the third one alone is still ignored. |

**Tests.** `crates/node/tests/executor/cleared_fork.rs`, which has an expected failure for each of the two cases and a test of the run that looks the same,
`crates/protocol/tests/protocol/branches.rs`, and
`checks/regressions/cleared_fork_halts_again.py`.

Closed by a [pinned block](../pinned-block.md). A branch below it is a documented limit.
