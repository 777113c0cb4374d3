# Tiers for the upload slots

## Problem

In `dunmere.toml` followers [lost readiness](bugs/dunmere_no_recovery.md), and the last joiner took 190 s against a limit of 108. Pieces
of new bodies went at the pace of TCP, and each server gave each address a first copy. A fair queue for each client bounds nothing there:
a liar is below its share at every server, so it goes first everywhere.

All figures are simulated with `--tick-ms 5 --max-address-count 512`, one run each. Lag is the worst of any follower, in blocks.

## Design

Pieces take upload slots like history, and one may exceed them. Tiers divide the slots, so that all clients of a kind together
have a bounded share ([the table](../docs/peering.md#serving)).

| Scenario | Before | With tiers, and probation for every connection under 10 s |
| --- | --- | --- |
| `dunmere`: newcomers, returning nodes, lag | 190 s, 178 s, 15 | 154 s, 116 s, 8 |
| `dunmere-quarter`, seed 8 | 155 s, 133 s, 8 | 144 s, 122 s, 5 |
| The same, seed 9 | 212 s, 194 s, 10 | 197 s, 163 s, 6 |
| That, with four times the shares for new pieces | | 200 s, 172 s, 9 |
| `thin-uplink` | 78 s, lag 8 | 70 s, lag 3 |
| `silent-relay`; `lagging-followers` | Lag 4; 5 | Lag 2; 3 |
| `greedy-third` | 47 s | **55 s** |

A lone newcomer has only new connections, so that probation put it behind greedy peers. Probation now needs a further key at an address.
