# Halting on a certified fork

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

## Limits

Headers that refill damaged segments are compared with the ids that remain: the parent of the next intact header, and
the last block of each sealed epoch. That decides one lost segment exactly. Of several adjacent ones, retired validators
can forge the headers after the last such id in a batch, as they can for a newcomer. Refilling from the newest segment
backward would close this, and needs a change to header sync.
