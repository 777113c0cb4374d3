# Halting on a certified fork

A [pinned block](pinned-block.md) has since replaced the rules for retired validators and lost headers.

## Problem

A node exited on two conflicting certified headers and wrote nothing. The systemd unit restarted it after 10 s, and it
reported ready. `import` called a fork an invalid record. A node that had lost a header segment judged forks by the
validators before that segment, so retired keys could stop it.

## Options

| Question | Option | Result |
| --- | --- | --- |
| Where | A blob of the store | Not built. It needs a new file, which a full disk refuses. |
| | A 32 KiB reserve, renamed and then overwritten | Chosen. The rename needs no data block or inode, and the name alone halts. A copy-on-write file system can still refuse the text, which is then logged. |
| Exit code | A new code | Not built. Installed units would restart on it forever. |
| | 1 at the halt, as before, and 2 at later starts | Chosen. Installed units stop after one restart. A halt that is not durable exits 2 at once. |
| Whose certificate | The validators at the fork | Keys that leak after a handover could halt every node until an operator acts. |
| | The validators of the held tip | Chosen. Any other fork is a lie. |

## Replacing lost headers

The first fix only compared each batch with the ids that remain: the parent of the next intact header, and the last block
of each sealed epoch. That decides one lost segment. Of several adjacent ones, retired validators could still get the
first stored, and the true headers after it then looked like a fork.

| Option | Result |
| --- | --- |
| Refill from the newest segment backward | Not built. A segment stores the validators at its start, which only the earlier segments give. |
| Refuse a batch that reaches no known id | Not built. An epoch can be longer than any batch, and the node would never recover. |
| Keep such batches in memory until a later one reaches a known id, or a certificate of the current validators | Chosen. It holds at most an epoch of headers. A contradiction discards them and bans nobody. |

A node that loses its tip as well knows no later validators, and is a newcomer again.

## The longer branch

Only a node that fetched conflicting headers halted, so the longer of two branches ran on, and a newcomer rebuilt it with
exit code 0. These were compared by argument.

| Option | Result |
| --- | --- |
| Request the tip header of every peer that is behind | Not built. Each joiner would upload up to 256 headers to each of 400 peers. |
| Keep recent ids in the protocol | Not built. It misses a branch that stopped long ago. |
| Compare the claim with the store, and request only a tip that differs | Chosen: at most one read a second for a peer, and one response for a connection. |

The comparison alone leaves four races, which are closed as follows.

- The shorter branch exited before it was asked. It now announces its tip to the sender, and serves for 3 s.
- A hedge could move the request to an honest peer of the same branch. This request is never hedged.
- The other branch's bodies are provably false, and got it banned first. Holding back requests during the comparison
  failed: a tip above the local one cannot be compared yet, and a newcomer still exited 0 in 4 of 16 runs. Waiting for the
  headers would idle every peer during header sync. So the ban waits instead, for one header at a height that both have.
- `rebuild` could finish first. It waits for the answer, but at most 3 s, since a liar can claim any tip.

## As built: the halt

If the validators certify a header that conflicts with a held one, the node exits 1, and later starts exit 2 until a block is pinned.
Send `fork-evidence` from the data directory to the validators. If they keep the chain marked `held`, run this:

```sh
cistern clear-fork --genesis genesis.toml --data-dir data
```

It pins the held block at the conflict, or the one that `--pin HEIGHT:ID` names. If the validators keep the other chain, use a new
directory, and pin one of its blocks in the [genesis file](../docs/ledger-formats.md#genesis-file).

A node compares each peer's tip with its own chain, and asks for a header before it bans a peer that differs. `rebuild` waits up to
30 s for that header before it exits 0. A halted node sends its headers to the other branch, and serves for 3 s, or for up to 30 s until
those peers have halted too.
