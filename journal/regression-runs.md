# Running all regression scripts

**Problem.** CI runs about 20 of the 400 scripts. Most of the others had not run since several redesigns, and at five cores each they take hours.

**Method.** All of them ran once on 8 shared cores, and again on the final code. Without the 100 largest they need 2,000 CPU s, and
mostly wait. All need about 30,000 CPU s. The longest take 14 to 18 minutes, and the largest 21 GB.

- **One queue failed:** with large scripts first and admission by utilization, 7 scripts finished in 6 minutes. A second queue that ignores
  utilization ran the 295 small ones in 13 minutes, 12 at a time.
- **Shared cores starve a small script,** since the kernel is fair to threads and a large script has thousands. One step of
  `released_versions` took 131 s instead of 32. In the final run each script had its own session, and so its own scheduling group.
- **A failure left one line,** because the work directory is deleted. `CISTERN_LOG_DIRECTORY` now keeps the logs.

## Product bugs that the first pass found

| Script | Failed runs | Cause |
| --- | --- | --- |
| `handover_read_memory` | 1 of 1 | A pending lookup of handovers counted as a missing certificate, so a node reported 10 of 32 stored blocks unavailable. |
| `one_seed_denies_advertised_port` | 3 of 4 | The next dial-back could go to the peer whose dial-backs had failed, and the one after it waited for the backoff. |
| `slow_link_slice_join_rebuilds` | 1 of 1 | One of 12 joiners at 40 KB/s took its copy for stalled, and began a rebuild of 2 hours. The fix allows for the download limit; the log does not prove that cause. |

## Outdated scripts

- `interrupted_audit_shown_as_result` expected at most 159 slices beside 159 holders. An audit now counts the node's own slice too.
- `fast_rolling_reinstall` failed 3 of 3 runs. It wiped the fed node once the others had all bodies, up to 1.9 s before they had all certificates,
  and 1,275 were lost. Reads now wait for scheduled certificates, which revealed that. `history_verified` was false meanwhile, and the
  manual asks for a drain, so the set-up now waits for that field before the first wipe. Later wipes still start at `ready`.
- **A wrong guess:** alarms that named 6 slices beside 100 looked like an audit that a slow link had cut short. All nodes of that script
  share one /16, which counts as 8 subnets.

## Failures on loaded cores

No limit of a script was changed. [Later runs](#later-runs-on-loaded-cores) explain some of these.

| Script | Failed runs | What was seen |
| --- | --- | --- |
| `route_change` | 1 of 6 | No follower was ready, and the lag was 39 blocks, while the source uploaded 31 Mbit/s for a chain of 8. The other runs had a lag of 1 or 2. The cause is unknown. |
| `false_droplets_scratch_full` | 3 of 4 | The rebuild had not exited 10 s after its timeout. From the code: the shutdown joins the decode threads, and a run of the solver cannot be cancelled. The thread got a fifth of a core. |
| `upload_socket_buffers` | 2 of 4 | Memory was within the limit, but some uploads got 503. Probably they lagged by the 2 s after which a waiting upload preempts them. |
| `released_versions` | 1 of 2 | It counted one error in the mixed network, and reached its own timeout before it printed that. |
| `coverage_verdicts_agree` | 1 of 2 | Before the script's own timeout, `verify --network` found 230 of 239 slices and exited 3, and one of 280 nodes reported `at_risk`. |
| Scenario `churn/replace` | 1 of 2 | With about 7 cores, 154 joiners stayed 50 s behind, with no violation. It passed on 24. Each run took about 1,400 CPU s. |

## Later runs on loaded cores

| Script | Runs | Result |
| --- | --- | --- |
| `false_droplets_scratch_full` | 1 failed before the fix, 1 passed after it | [A bug of the shutdown](bugs/solver_delays_shutdown.md). |
| `upload_socket_buffers` | 2 of 10 had a 503, one of them with fbac5cc6 | A build that logs each refusal got none beside 3 or 10 other busy processes on its core, and one beside 60. That upload had lagged by 41 ms, and then sent less than one buffer in 1.96 s. The [documented rule](manual-details.md#api-limits) refuses it. The client's 120 Python threads were starved; a stall of TCP was not ruled out. One run timed out, and one with the larger dev build took 65 MiB. |
| `route_change` | 3 of 3 passed | The script makes its delay by cross traffic from Python. Under load the round trip was 228, 0, 151, 223, 45 and 226 ms in one minute, and so no fixed route. The followers kept up, and the failure is still unexplained. |
| `released_versions` | 1 failed, on about one core | In the mixed network 44 of 140 nodes gave no height within the 3 s of a status request, and the other 96 had the tip. No log had an error. The nodes are too few to save history, so 138 rebuild it raw at once, from all the others. |
| `command_pairs`, networks of 130 nodes | 260 of 261 cases passed | One archive's node had not exited 10 s after SIGTERM, while those 140 nodes shared its three cores. Its other steps took 34 s, against 5 s for a whole case before. Alone, the case took 3 s. |
| `certificates_over_the_cap_are_coded_and_survive_a_40_percent_loss` | 2 were stopped | On three cores, its 220 nodes took 92 s to start and 307 CPU s in all, and had not passed the wait for shards 72 s later. No cause beyond that was sought. |

## The final run

It had 34 minutes on 24 shared cores, on e62723f2 and then on 02211f8f. The plan counted cores and memory, and missed a third limit: a node has 10 to
20 threads, and the machine has 32,768 process ids. That voided about 15 runs and then allowed only a few large networks at once, so about ten large
scripts have no verdict on those commits. Each of them had one on an earlier commit of that day.

## A stampede of mixed releases

Beside fbac5cc6, `mixed_releases_stampede` had failed three times on shared cores: 3 to 31 holders of both releases lost readiness. The cause appears to be a lack of CPU time. One run each, on a loaded host:

| Binaries beside fbac5cc6 | Cores | Set-up, s | Result |
| --- | --- | --- | --- |
| d4ea747a | 5 | 63 | Passed. The cores were never idle. |
| d4ea747a | 2 | 207 | The median holder lagged by 12 to 14 blocks at the first poll, and the worst by 27 later, in both releases. It was stopped before its verdict. |
| With [the limit on the load](bugs/unbounded_slots_starve_followers.md) | 5 | 39 | Passed |

On two cores, even headers were four blocks late, and they wait for no upload slot. Each holder then had about 160 peers. The median lag fell to 3 as those connections closed.
