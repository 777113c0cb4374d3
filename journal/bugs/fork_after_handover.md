# A fork halts no node once both branches have handed over

**Found by.** A model that reviewed the fork halt. It is open: no safe fix exists.

**Symptom.** Validators V certify two branches from height 50, and each hands over to other validators at 53. The nodes
of the branches ban each other and stay ready.

**Argument.** Take a node on the left branch, past the handover. In one run, V certified the right branch while it was
in office. In another, V behaved, and its keys leaked after the handover; the thief then signs the same right branch,
with the same timestamps and with new validators of its own. Ed25519 signatures do not show when they were made, so the
node receives the same bytes at the same times in both runs. It must act alike in both. Halting lets any former
validator set stop every node, again after each `clear-fork`, since it can sign any number of branches. The documented
rule is that only the current validators halt a node.

**Rejected.** Halting within a period after the handover: the thief needs only act within it, and the genesis file has
no period for which retired validators stay accountable. Halting if many peers are on the other branch: a third may lie,
and the two nodes of the script have one peer each. A fix needs a ledger whose keys cannot sign after their retirement,
or which defines such a period.

**What was done.** The [search for the first differing header](fork_after_one_handover.md) finds V's certificate, and the node
verifies it against its own validators at that height. It logs an error and writes `fork-evidence.retired`, but still serves its branch.

**Tests.** `checks/regressions/fork_after_handover.py` fails as expected.
`retired_validators_cannot_halt_a_node_that_lost_a_segment` asserts the opposite case.
