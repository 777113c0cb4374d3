# Recovery from transient faults

## Problem

Several faults that lasted seconds had effects that lasted until a restart, or beyond it. [readiness.md](readiness.md) covers
the clocks.

## Address scopes

Each DNS answer replaced the stored scopes. After one answer of `0.0.0.0` or of a router's address, no public address in the
book could be dialed, and the private scope was stored as allowed.

| Option | Result |
| --- | --- |
| Keep the union of all answers | Rejected by argument: one wrong answer lets peers direct dials at the home network permanently. |
| Stored scopes plus those of the current answer | Rejected by argument: the same while the answer lasts, and a resolver outage prolongs it. |
| **A name adds its scope after a handshake** | The book stays usable through two restarts with each of three wrong answers. |

The stored format is unchanged. A stored scope in which the book has no reached address is ignored, which repairs old books.

## Unavailable blocks

Any missing block that no request covered for 5 s was unavailable. That included the next epoch behind a paused consumer, an
epoch that did not fit in memory, and one whose 120 holders answered `Busy`.

| Option | Result |
| --- | --- |
| Never report a block that peers claim | Rejected by argument: one liar would hide a loss. |
| Count any epoch that is listed for a raw or a coded fetch | Failed at a budget of 1.01 epochs: the second epoch stalls for lack of memory, gets the raw fallback, and was reported after 62 s. |
| **Count only while the whole epoch fits in memory; wait 60 s while claims or untried addresses remain** | No report in 120 s behind a paused consumer at budgets of 0.5 to 4 epochs. |

The cost: in a large network, or with false claims, a real loss is reported after 60 s instead of 5 s.

## Standard error

The driver's thread wrote log lines and progress bars, so a stopped terminal froze the node. `MultiProgress::suspend` of
`indicatif` 0.18 unwraps write errors, so a closed terminal aborted it. `O_NONBLOCK` would change the file description that the
shell shares, and a non-blocking log writer alone would leave the progress bar blocking. One thread now does both.

The old duplicate filter compared each error with the previous one, so two alternating errors passed it. The rate limit is now
in the log writer and applies to each log statement, which also covers statements that are added later.

## State that stays deliberately

- The ban of a key lasts until a restart. It needs a proven lie.
- A node that has stored an address book expects peers at later starts, and is not ready on its own clock.
