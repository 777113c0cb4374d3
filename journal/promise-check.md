# Checking the promises of release 0.3.0

## Problem

The [black-box check](../checks/README.md) knew only the commands of 0.2.0. It never cut a node off or restored an old disk, and its
ledger had no handover. The tester is a model that wrote none of the product. It took the promises from the brief, the invariants and the
manual, and read product code only for JSON field names, the CometBFT calls that a mock must answer, and the causes of failures.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| New faults | New scenarios beside `small` and `large`, whose workloads stay the same | Adding them to `small`, which would make CI need `nft` |
| Cut-offs | nftables in a private network namespace, since nodes dial from their listening address | A proxy, which peers bypass once they learn addresses |
| Results of commands | One event with the actual and the expected value, and one rule | An event type for each command. The cost: a planted error then tests only the comparison, not how the scenario computed the expected value. |
| CometBFT source | A chain that Python generates, with its own protobuf, hashes and proposer priorities | The product's generator, which would share its errors |

Two old rules have a new exemption, which only the new scenarios use: a ban of the peer that serves a false branch, and a 409 that asks for
later records after headers were deleted.

## Defects found

| Defect | Found by | Fix |
| --- | --- | --- |
| A truncated log of a sealed epoch went unnoticed until a read or the scrub, 6 to 26 s later. Meanwhile `next_height` skipped the lost blocks. | `lost-files`, 6 of 120 trials | d5884eb0; then 0 of 120 |
| After a truncation of its header pack, a node stalled for good, also across restarts, at a handover below the end of a lost epoch. It gave no wrong answer. | `archive`, seed 4, one node of 230; reduced to `lost-headers`, seed 4 | 51787fee |

The second needs epochs of over 256 blocks. The 8 MiB epochs of all earlier scenarios have about 170.

## Wrong guesses

These runs failed because the scenario expected what the manual does not promise.

| Scenario | Expected | In fact |
| --- | --- | --- |
| `pins` | After `clear-fork`, a fork at the tip halts. | The default pin is the block at the conflict that the node saw, which was its tip. |
| `pins` | An old fork halts nothing after the trusting period. | That fork's handovers named the true validators, who then signed it. |
| `lost-files` | With all three superblocks old too, `next_height` finds a lost epoch. | It looks pruned, so the ledger must post from its first height. |
| `archive` | `--verify-history` and `verify --network` work on a halted chain. | The first waits for readiness, and the second needs `--until-epoch`. |
| `archive` | The only holder of an id recovers from an old disk with `--join slice`. | It waits, as that flag says. |
| `archive` | `peers` has each peer's slice id. | It is null just after the handshake. |
| `archive` | A node stays within a monthly limit of 3 MB. | It paused at 1.5 MB, and its own requests and announcements took it to 4.4 MB in six minutes among 230 nodes. `upload-limit` uses 80 MB. |
| `upload-limit` | Rounds of a fixed duration reach the limit. | They uploaded 46 MB, and 2 MB on overloaded cores. Rounds now end at a byte count. |

Before the rule `catching_up` entered CI, each of CI's six scenarios passed ten times in a row on 6c708d48, on overloaded cores.

## Results on the release's code

No run showed a lost block, a false block or a false readiness. **The check is incomplete:** `large` and `archive` did not reach their
ends, and `cometbft` missed a timeout. All ran on eight cores that other tests shared.

| Commit | Scenarios (seeds) | Result |
| --- | --- | --- |
| e62723f2 | `reinstall` (103); `drain`, `pins`, `schedule`, `upload-limit` (105); `small`, `small-partitions`, `lost-files`, `clocks`, `output-files`, `certificates`, `next-height`, `lost-epoch`, `fork` (106); `lost-headers` (4, 105, 107) | 17 runs passed, and caught all 119 planted errors. |
| e62723f2 | `cometbft` (105) | **Failed:** no node was ready after 240 s. Each `feed` was killed within 15 s, and the overloaded mock had served it up to 77 blocks, none of which the node then held. The likely cause is that no process completed its first batch; that is not proven. It had passed on 6c708d48 and c48d0c06. |
| 02211f8f | `certificates` (108) | Passed, and caught 3 planted errors. |
| 02211f8f | `large` (102) | Out of time. No breach through its fault phases and the reads of acknowledged blocks. Its pruning and its 40% loss were not judged. |
| 02211f8f | `archive` (101) | Out of time, and judged through its live seal. One answer differed: a `--join slice` node had no `join_plan` yet after the scenario's fixed 15 s, and rightly no slice. Its cache and its 40% loss were not judged. |

The 18 runs on e62723f2 had 69,149 requests, 321,076 compared records and 2,318 compared answers. Their faults were 666 kills, 273 SIGTERMs,
40 pauses, 74 cut-offs, 65 old disks, 125 wiped directories, 460 damaged files and 5 truncated outputs.

Six other runs on e62723f2 are void, because the machine ran out of process ids and nodes exited with `Resource temporarily unavailable`: `archive` and
`small` twice, `lost-headers` and `large` once. They were repeated with the same seeds. That `large` also missed its timeout for `saved_height`,
with the cores saturated. One `large-partitions` was stopped to free cores.

On 02211f8f, `large` and `archive` were stopped before their ends. `large` had no breach through recovery and pruning. In `archive`, a `--join slice` node had no plan after 15 s.

`large-partitions` passed only on 6c708d48. `archive` has never passed whole: its only complete run, on 6c708d48, failed on the two
wrong guesses about `peers` and the monthly limit, and had an additional archive node for 25 s.

## Not covered

Lying peers other than a false branch, false manifests, power loss, older releases, key replacements, `--port-mapping`, a pruned CometBFT
network, and the traffic of the `storage` role. A node exits or aborts if it cannot start a thread, which no scenario provokes.
