# A fork halts no node whose own branch has handed over

**Found by.** A model that reviewed the fork halt.

**Symptom.** Validators V certify two branches from height 50, and each hands over to other validators at 53. The nodes
of the branches ban each other and stay ready. If only one branch has handed over, the same holds for its nodes.

**What was done.** The [search for the first differing header](fork_after_one_handover.md) finds V's certificate, and the node
verifies it against its own validators at that height. It logs an error and writes `fork-evidence.retired`, but still serves its branch.
A `rebuild` that started below the fork [halts](rebuild_beside_retired_fork.md).

**Failed attempt.** Halting on that evidence was built. Both nodes of the script halted, and
`retired_validators_cannot_halt_a_node_that_lost_a_segment` failed: one peer with the genesis keys halted a node that was three
handovers past them. It was undone.

**Second attempt.** A halt only until 20 blocks after the handover was built too. It covers a fork in a handover of a connected network, and
both nodes of the script halted. Branches that met 46 blocks after their handovers still did not. Within those 20 blocks, one peer with
retired keys could halt every node, also after `clear-fork`, which the threat model excludes. It was undone.

**Why no safe fix exists.** Take a node on the left branch, past the handover. In one run, V certified the right branch while it was
in office. In another, V behaved, and its keys leaked after the handover; the thief then signs the same right branch,
with the same timestamps and with new validators of its own. Ed25519 signatures do not show when they were made, so the
node receives the same bytes at the same times in both runs. It must act alike in both. Halting lets any former
validator set stop every node, again after each `clear-fork`, since it can sign any number of branches. The threat model lets
retired validators mislead only a node that has not passed their handover.

**Rejected.**

| Option | Why |
| --- | --- |
| Halt within a period after the handover | The thief needs only act within it, and the genesis file has no period for which retired validators stay accountable. |
| Halt, or suspend readiness, if most peers are on the other branch | It would pass the script, whose nodes have one peer each. In a real split, a node's peers are mostly on its own branch, since it bans the others. |

A fix needs a ledger whose keys cannot sign after their retirement, or which defines such a period.

**Tests.** `checks/regressions/fork_after_handover.py` fails as expected. It no longer requires a status from a node that could halt
first. `fork_of_retired_validators_is_recorded_and_its_held_headers_halt_the_other_branch` covers the record.

Closed by a [trusting period](../pinned-block.md#the-trusting-period).
