# A quorum of clocks

## Problem

A node with a slow clock, among neighbors with the same error, was [ready 120 blocks behind](bugs/slow_clock_false_ready.md) while its
other seeds were unreachable. The code sorted silent seeds by the way in which they failed, and took blocks that arrived in real time
for proof that no partition hid the ledger. Both concluded from silence: a firewall that rejects looks like a retired seed, and three
stale neighbors that start in turn look like a growing chain.

## Options

| Option | Result |
| --- | --- |
| Classes of silent seeds, and chain growth | Falsely ready in `slow_clock_beside_refusing_seeds` and `staggered_stale_peers_confirm_growth`. Deleted. |
| Require the kernel's flag | Rejected by argument: it is unset on a correct host without a time service, such as the test machine. |
| Record the confirmed *estimate* of the time | Rejected by argument: one future clock of the only peer would then end readiness until a reboot. |
| **Half of the seeds, a conclusive draw, the kernel, or `--trust-clock`** | Both scripts pass. |

Only the local clock's confirmation is recorded, as its value at monotonic time zero, with the boot id. A step changes that value and
slewing does not. A node whose own clock is slow needs a quorum for its estimate at each check, from the votes of the last hour.

The cost: a correct node in a network of under 16 subnets, with most seeds retired and no time service, is not ready after a reboot until its
operator acts. The reason names the three remedies.

A wrong guess: with a confirmed clock, the wait for a first peer looked redundant. Without it, a restarted node was ready before it had seen any raw
offer, which `a_node_that_has_its_slices_is_not_ready_before_it_has_reviewed_the_first_offers` caught.

## A draw that cannot grow

In fuzz seed 112, all honest nodes had dialed one node first. It had drawn only two clocks, one of them a liar's, so over 40% were
later for good, and no address was left to dial. The first fix counted dialable inbound peers as drawn once the node had no other
address. Liars defeated that by staying in its address book, so now [every draw includes them](drawn-peers.md).

In seed 64, two of three seeds also had fast clocks. A network of that size may be too small for a conclusive draw, which is the cost
above. So halfway through healing, the simulator synchronizes the correct clock of a node that is still stalled and has mostly wrong seeds.

## The kernel

By adjtimex(2), the call returns `TIME_ERROR` while `STA_UNSYNC` or `STA_CLOCKERR` is set, and needs no privilege with `modes` zero. The
kernel adds 500 µs to `maxerror` each second, and sets `STA_UNSYNC` at 16 s.

- The flag alone would confirm a clock that libfaketime or `clock_offset_s` has shifted, so tests would depend on their host. The call also
  returns the kernel's time, and its distance from the process's time is added to `maxerror`.
- The systemd unit of 0.2.0 has `SystemCallFilter=@system-service`, which lacks the call and kills its caller. Replacing only the binary
  would have caused a crash loop. Under a seccomp filter, a child process therefore makes the first call.

## The limit: every clock that the node can hear is slow

Take a correct run at time `t`. Take a second run at `t + d`, in which the node's clock, its time server, and the peers that it
reaches are all `d` slow, and no later block reaches them. The node reads the same clocks and gets the same packets in both. It must be
ready in the first, so it is ready in the second. One later certified block, or later clocks at over 40% of the dialed peers, end that.

The same holds for each single source, since each must suffice where the others are unreachable: a slow local clock together with half of
the seeds, with 16 drawn subnets, or with the operator's word. A node without seeds has nobody to wait for, and is its own reference. A virtual
machine whose two clocks both stand still during a pause sees no step. In all these runs the node's clock and most of its peers' clocks
are wrong, which the guarantee excludes.
