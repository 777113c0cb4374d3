# Details that left the manual

The manual transcribed rules that an operator does not need for any task. A model that had read only the README and `docs/` did the
operator's tasks on 330 processes with a third lying, and these passages were then shortened there. They still hold, and are kept here verbatim.

## What the run found

On `scenarios/local.toml`, with release binaries of c48d0c06:

- **8 of 13 default joins rebuilt history**, since their three random ids had no honest holder. The manual had promised a copy. At e62723f2, 0 of 6 did.
- **The verdicts can disagree.** With 70 honest nodes paused, about 157 honest and 55 stalling holders remain. Both `verify` commands
  exit 0, and audits say "at risk" with 170 live slices. The threshold of `verify` is exact if the stalling holders count: 202 holders
  pass and 199 fail. With 100 paused, `verify --network` exits 3. A first guess, that `verify` counted paused nodes, was wrong. This is [fixed](bugs/verify_counts_stalling_holders.md).
- **A failed `verify` understates its count.** It printed "156 passed a challenge" for 199 holders, of which two more gave "safe" in 3 s.
  That was [the count of its audit](bugs/verify_understates_holders.md).
- **A `storage` node with an id that nobody holds** rebuilt epochs 0 and 1, reported ready, and had not fetched epoch 2, the newest, after
  6 minutes. Its plan read "1.9 h left at 57 B/s". It may wait for another holder; the cause was not investigated.
- **A `get` without a node misses the target of 4 times its bytes**; [reading.md](../docs/reading.md#from-a-running-node) has the ratios.
  The 2 MB figures are from that scenario with `block_bytes = "2 MB"`, `epoch_bytes = "256 MiB"` and `history_bytes = "540 MB"`.
- **One data directory from an earlier `up` halts the network.** The validators' keys are the same and the live blocks differ, so its
  headers are a certified fork.
- **The rehearsal's eight volunteers cannot audit their history**, so a drain there needs a successor with the same slice id.

The run was repeated at e62723f2, with the same disagreement of the verdicts and the same `storage` node. Also:

- At c48d0c06, a `get` without a node took 4.0 to 7.1 times a 2 MB block, and up to 35 times an 80 KB one. The range that took 24 times
  at e62723f2 was read from a full node seconds before it finished an audit, whose bytes probably count in it.
- The status page colors epochs with 138 live slices as "thin margin", although they are below its dashed line and the verdict is "At risk".
- At 95e28305, on an overloaded machine, with 53 epochs of 16 MiB that exceed the storage cap, `verify --network` audited each epoch from 0
  (20 to 30 s each), although it proved epochs 40 to 49 by their manifests. With 24 epochs of 32 MiB at e62723f2, it used manifests
  for all. The first case was not repeated, and its cause is unknown.

## Output files

`rebuild` resumes when repeated, and exits 0 once it is ready, has its slice and has verified the bodies of any slice that it copied.
It first waits up to 10 s for the output to end with a certificate, except with `--until-height`. It then waits until the consumer has taken the last record whole;
only a signal or `--timeout-s` ends that wait. A paused consumer is no stall; a lasting local fault or a failed sync exits 1.

A regular file, also one redirected from `--output -`, is locked, verified and continued. The node is not ready while
`unverified_output_bytes` remain. Every start drops the file's cached pages, so that it reads the disk. `rebuild` verifies the
whole file, and so does `node` if the file has changed. `node` verifies an unchanged one for up to 3 s from a
saved cursor, and in full if that finds decay. A running node moves the cursor on at up to 4 MiB/s, within 2% of one
thread's time, and repairs what it finds.

| The file has | Result |
| --- | --- |
| Damaged or torn records | Rewritten in place, if the true records fit; else exit code 1 once the headers are current, or at the timeout of `rebuild` |
| Trailing zeros from this node | Truncated |
| A record without a [certificate](../docs/certificates.md#blocks-without-a-certificate) that it needs | The file is refused, unchanged |
| Records past the certified tip | Waits for their headers |
| Other content, or a start above `--from-height` | Exit code 1; unchanged |
| An unreadable sector | Exit code 1, naming the offset; unchanged |
| Content, but no read permission for the node's user | Exit code 1; an empty file is written with a warning |
| A concurrent writer | Exit code 1 |

A data directory remembers its last eight output files by path. It treats any other as a file that this node did not write.

## Reads during a local fault

A lasting fault of the host, such as a full disk, ends a read with a 503 that names it, and aborts a stream. That takes about
10 s if the block's own decoding or delivery fails, and 60 s if another fault keeps the node from fetching it. The log and
`local_error` name the cause.

## API limits

| Resource | Limit | Beyond it |
| --- | --- | --- |
| Connections | 320; fewer with few descriptors or little memory | The longest inactive is closed, or else the next one after its response |
| Those waiting for blocks | Seven eighths | 503 |
| Receive buffers | `--memory-limit` / 16 for all connections, and as much again for uploads | TCP slows the client |
| Request headers | 32 KiB, 30 s | 431; closed |
| Request body | `--api-request-limit` (manifests: 2 MiB); 10 s pauses | 413; 408 |
| All bodies, buffered on disk | Twice that, in 64 files. | Wait; an upload gets 503 once it is 2 s behind 1 MB/s, or has taken 2 s while all files are in use |
| Single reads | 32 of stored and 96 of fetched blocks, within `--memory-limit` / 16. One that awaits a certificate counts as fetched. | Wait; stalled streams are aborted |
| Fetched blocks of slow clients | 256 MiB buffered on disk | They are fetched again |
| Proofs | One computed at a time; 64 or 256 MiB buffered on disk, if over 32 KiB | Wait; those unsent after 10 s are aborted |
| Streams | 4 to 128, by `--memory-limit`; from 1 with blocks over 4 MiB | Those unread for 10 s are aborted, else 503 |

A client may half-close its socket, except for a read of blocks, which that cancels. After an error, the node discards the
rest of the request for up to 10 s, so that the client can read the status.

## Proxies

HTTP/1.0 cannot signal this, so it gets a 505; behind nginx, set `proxy_http_version 1.1`. The proxy's own clients
need HTTP/1.1 or later too, and the node cannot check that. A proxy must not buffer a stream, or a follower gets the end of each
block late. The node tells nginx so with `X-Accel-Buffering: no`.

## Bounds on a peer

| A peer can fill | Up to |
| --- | --- |
| A TLS handshake | 16 KiB, 10 s |
| Inbound connections | 320; 32 per public subnet |
| Control frames | 80 KiB each, 1 MiB/s, 256 KiB unread |
| A receive buffer | 8 to 64 KiB, plus the responses that the node has requested, and a part of a shared headroom |
| An announcement | 256 ranges per set |
| A request | 4,096 headers, or 1,024 bodies within 256 KiB; [queues](serving-tiers.md#as-built-serving) are bounded |
| A response | Its request's known size; 4 MiB of headers |
| Unread responses; abandoned ones | 32 MiB each, in total |
| Out-of-order headers | 16 MiB |
| Unverified fork evidence; responses to fork checks | 32; 256 and one per connection |
| Address records | 512 per response; 4,096 in total |
| Unchecked manifest signatures | 32 per peer; 256 in total |
| Bans; clock samples | 4,096; 256 |

Past a limit, the node refuses, evicts or disconnects.

## Modeled joins

A slice comes only from the holders of one id, so their uplinks matter too. These times are from a [model](slice-supply.md) of
a year at 40,000 nodes with 5% daily churn, a third lying, 75% undialable, and downlinks of 100 Mbit/s
(`cistern-sim supply scenarios/churn/year-routers.toml --uplink-factor 1.5` for 12 Mbit/s):

| History during the year | Holders' median uplink | Join, p50 | p99 | Ids that lose all honest holders |
| --- | --- | --- | --- | --- |
| 14 to 27 TB | 8 Mbit/s | 9.9 h | 72 h | 11 |
| | 12 Mbit/s | 6.4 h | 17 h | 0 |
| | 20 Mbit/s | 6.0 h | 8.4 h | 0 |
| 77 to 90 TB | 8 Mbit/s | | | All |
| | 20 Mbit/s | 26 h | 76 h | 10 |
| | 32 Mbit/s | 25 h | 33 h | 0 |

## The default memory limit

The default is half of a
small machine up to 1 GiB, or a quarter of a larger one up to 4 GiB, within three quarters of any cgroup limit. Set it if several nodes
share a machine.

## Joins that download all history

In a larger network, a node tries up to three random slice ids. If none has a holder that serves it, the node
downloads all history to add the first:

| Ids with such a holder, of 1,024 | 330 | 512 | 640 | 820 | 960 |
| --- | --- | --- | --- | --- | --- |
| Default joins that download all history, computed | 31% | 13% | 5% | 0.8% | 0.02% |

A network has about 640 such ids with 2,000 honest nodes, and 960 with 8,000. In the [local test network](../docs/testnet.md#a-local-network-to-join), whose
honest nodes hold 220, about half of the joins do so. `--join slice` never does, and `--slice-id` selects an id that you know to be held.

## Reads in a small network

A block or a short range downloads two to three times its bytes, and a long range about its own size. In a network of a few hundred
nodes with many liars, a full node spends about five times a block's bytes to answer within a second. A `reader` spends three times, and takes a few seconds.
A `get` without a node spends three to seven times there.

## A mount over a data directory

If a volume is mounted over the
directory of a running node, the node copies the hidden blocks to it. If the volume is full or read-only, **fix it and do not stop the
node**, which retries by itself. Blocks that a stopped node left under a mount stay there until you unmount it.

## A pin that no peer supplies

A node that is behind its pin, or has lost its newest headers, serves nothing until headers link its chain to that block.
`not_ready_reason` names the height.

| If no peer supplies it | Remedy |
| --- | --- |
| The pin is wrong | Correct the genesis file, or run `clear-fork --pin`. |
| No other node has the block | Post or import the blocks through that height. |
| The ledger lacks it too | Join with a new directory, with the old node as a peer until the new one is ready. |

## A mount under an embedded node

If a [mount](../docs/recovering.md#mounts) hides the data directory, the node stops and copies its blocks to the mounted one. `Node::wait` then returns
`NodeError::Store`; start the node again. If the volume cannot take the blocks, do so in the same process, which keeps them
readable. That node stops in the same way once it can repeat the copy.

## Uncertified blocks without a schedule

Every block then needs a certificate. A node still accepts, stores and serves uncertified blocks, but returns one only if it was posted or
imported to that node, or was held before the upgrade from 0.2.0. The latter needs every seed's confirmation, so remove retired seeds
from `--peer`. Any other such block is refused, with a message that names the remedies.

## Scheduled and other certificates

| | A scheduled certificate | Any other |
| --- | --- | --- |
| POST and `import` | A record without it is refused. | It is kept only until a scheduled one follows. |
| Delivery | The block waits for it. | No block waits. |
| `next_height`, `saved_height`, `verify --archive` | They cover it. | `verify --archive` counts it in a `keep:` line. |

## The CometBFT RPC

| Method | Reads | Notes |
| --- | --- | --- |
| `block` | The body, [from peers](historic-reads.md#as-built-reads-and-streams) if it is pruned | |
| `commit` | The next body | At the tip it is the commit that was fed, with `canonical` false. |
| `header` | The node's headers | |
| `validators` | The node's headers | `page` and `per_page` work as in CometBFT. No hash covers `proposer_priority`, so the node computes it from the first block on. The first call after a start reads all earlier headers. |
| `status` | | `catching_up` is true unless the node is ready. `node_info.version` is always 0.38.0. |

The listener has no authentication, and the [connection limits](../docs/http-api.md#limits) of the HTTP API. All clients share
`--cometbft-rpc-limit` calls a second, and responses for 16 MiB of blocks. A call waits up to 2 s for the first and 10 s for the second,
and then gets error -32000, with status 429 for a GET. Put a proxy that buffers responses and limits each client before a public one.

## Trust on a CometBFT chain

A node verifies every signature of the commits that it keeps: those of each 256th block, of the tip, and of each block after which over a
sixth of the voting power has moved since the last such *handover*. Hashes link the other blocks to those, and the next body has each
commit. A commit needs over two thirds of its own validators' power, which is then over half of the power at the last handover.
Validators with over half of that power can therefore forge a chain, where CometBFT's light client asks for a third when it skips
blocks, and a full node for two thirds.

## Storage on a CometBFT chain

With 50 KB blocks, of which every second changes a power, slices and headers take 1.26% of history. That is from an import of
[generate_cometbft_chain](../crates/cometbft/examples/generate_cometbft_chain.rs)'s chain.

## The warning that `cometbft feed` causes

The node's warning about certificates outside the
schedule is expected, since each POST ends in a commit that the next body repeats.

## Statements

Each key signs *statements*: pages of up to 256 digests of one topic. An entry is *attested* once a threshold of enabled keys has signed
it. Every node keeps all statements, 33 bytes for each key and entry, and fetches the pages of which a peer claims a newer version.
