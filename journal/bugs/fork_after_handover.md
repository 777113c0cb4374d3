# A fork halts no node whose own branch has handed over (partly open)

**Found by.** A model that reviewed the fork halt.

**Symptom.** Validators V certify two branches from height 50, and each hands over to other validators at 53. The nodes
of the branches ban each other and stay ready. If only one branch has handed over, the same holds for its nodes.

**What was done.** The [search for the first differing header](fork_after_one_handover.md) finds V's certificate, and the node
verifies it against its own validators at that height. It logs an error and writes `fork-evidence.retired`, but still serves its branch.
A `rebuild` that started below the fork [halts](rebuild_beside_retired_fork.md).

**Fix.** Until its tip is over 20 blocks past their handover, a node halts on that evidence. A connected network compares tips within
seconds, so this covers a fork in or just before a handover, which halted no node at all. A ready node may lag by 20 blocks, so
those validators could halt ready nodes for that long already.

**Cost.** Keys that leak within those 20 blocks can halt every node, not only the lagging ones, and again after `clear-fork` until the
node has passed them.

**Left.** Branches that meet later, as after a long partition, still halt no `node`.

**Failed attempt.** Halting on that evidence at any distance was built. Both nodes of the script halted, and
`retired_validators_cannot_halt_a_node_that_lost_a_segment` failed: one peer with the genesis keys halted a node that was three
handovers past them. It was undone.

**Why no safe fix exists for the rest.** Take a node on the left branch, long past the handover. In one run, V certified the right branch while it was
in office. In another, V behaved, and its keys leaked after the handover; the thief then signs the same right branch,
with the same timestamps and with new validators of its own. Ed25519 signatures do not show when they were made, so the
node receives the same bytes at the same times in both runs. It must act alike in both. Halting lets any former
validator set stop every node, again after each `clear-fork`, since it can sign any number of branches. The threat model lets
retired validators mislead only a node that has not passed their handover.

**Rejected.**

| Option | Why |
| --- | --- |
| Halt within a longer period after the handover | The thief needs only act within it, and the genesis file has no period for which retired validators stay accountable. |
| Halt, or suspend readiness, if most peers are on the other branch | It would pass the script, whose nodes have one peer each. In a real split, a node's peers are mostly on its own branch, since it bans the others. |

A fix needs a ledger whose keys cannot sign after their retirement, or which defines such a period.

**Tests.** `validators_halt_a_node_until_20_blocks_after_their_handover`, `checks/regressions/fork_after_handover.py`, and
`fork_of_retired_validators_is_recorded_and_its_held_headers_halt_the_other_branch`. `checks/regressions/fork_long_after_handover.py`
is an expected failure.
