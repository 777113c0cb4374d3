# A fork at a slow peer halted neither a rebuild nor the longer branch

**Found by.** It was admitted in `journal/fork-halt.md`.

**Symptom.** With 2 kbit/s on the shorter branch, `rebuild` exited 0, and the longer branch stayed ready after the
shorter one had halted.

**Cause.** The conflicting header was an ordinary response, behind the peer's other payloads and its upload limit. The
halted node exited after 3 s, and `rebuild` waited for 3 s.

**Fix.** A node that halts sends its held headers as `ForkEvidence`, a control message behind a capability bit, which
passes queued payloads. The receiver verifies it like a response, once for each connection, when its own chain has reached that height. The message also tells that
its sender has halted: a halted node serves until each conflicting peer has sent it or left, for at most 30 s. `rebuild`
waits up to 30 s, not 3, for a peer that claims another block at a held height, or a plausible later tip while none of its
tips has matched. A peer's first tip is compared even while it has an overdue request.

**Rejected.** Longer waits alone: the header can queue behind a batch that takes 44 s. Exit code 3 for an open
comparison gives one liar a veto.

**Cost.** A liar that claims a false tip and withholds its header delays the exit of `rebuild` by up to 30 s. A halted
node may take 30 s to exit, also after SIGTERM.

**Left.** A peer that needs over 30 s for one header is still missed. Until the header arrives, the node has received the same
bytes as from that liar, beside whom a rebuild must finish. A longer wait only moves the limit, so no safe fix exists.
`rebuild_is_not_done_while_a_peer_claims_another_block` is an expected failure.

**Failed attempt.** Waiting for as long as a comparison is open was built. Beside a peer that refused its conflicting header for 45 s,
`rebuild` then halted, where it had exited 0 after 31 s. But beside two honest seeds and one host that claimed a false tip and kept
refusing, it had not ended after 70 s, and `checks/regressions/rebuild_beside_false_tip.py` failed. It was undone.

| Further option | Why it fails |
| --- | --- |
| Wait while bytes of the header arrive | They prove nothing before the last one, so a liar drips a false header, and repeats that under new keys. |
| Put the certificate in the claim, and ignore a claim without one | That claim is as long as the header. Until it has arrived, the slow peer looks like one that claims nothing, and gets no wait at all. |
| Exit 3 if over a third of the subnets claim another block | The slow peer may be the only one on its branch. With two seeds, one liar has that share. |
| Ask other peers for the claimed block | The node compares their tips already, and halts if one of them delivers that branch. |

**Tests.** `crates/protocol/tests/protocol/branches.rs`,
`complete_rebuild_waits_longer_for_a_peer_that_claims_another_block`, and `checks/regressions/fork_slow_peer.py`.

What is left is a [documented limit](../pinned-block.md#limits).
