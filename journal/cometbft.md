# CometBFT

## Problem

Cistern had only run on formats of its own. A trial adapter showed four misfits: no header states the body's length, timestamps keep no
least interval, the first height is arbitrary, and most blocks of a staked chain change the validator set.

## The length

In the trial a peer added 1 to a length. The newcomer stored the header, and then banned every honest peer.

| Option | Result |
| --- | --- |
| Learn lengths from bodies | The epoch layout needs all lengths before any body is decoded. |
| Send the last part with each header | Up to 64 KiB a header |
| Let manifest keys sign lengths | Outputs would depend on keys that are trusted for little. |
| **The inputs of the last SHA-256 compression of the last part, and its Merkle path** | 36 bytes, up to 55 of data, and 32 for each set bit of the part's index |

The padding in that compression holds the part's length, and the signed part count gives the rest. The root is computed from the proof
instead of being compared with it, so there is one encoding. Another length with the same root is a collision of the compression
function with a free state. Generic search costs 2^128 even for a proposer who chooses both sides. An inner node cannot pass as the
leaf, because the part count fixes the depth. No cryptographer has reviewed this.

It assumes parts of exactly 64 KiB and the canonical protobuf. A certified block without them is refused by `feed`, and stops the network.

The block id is a hash of the whole `BlockID`. CometBFT's block hash would be friendlier in a pin, but does not cover the parts.

## Handovers

The first design made each change of the set a handover. It was rejected on arithmetic before it was built: with 150 validators a
handover takes 6 KB of keys and 11.5 KB of commit on every node, 17% of 50 KB blocks if every second is one. It also breaks the cap with
2 MB blocks, and a header sync of 7 million would verify 500 million signatures.

| Option | Result |
| --- | --- |
| Trim commits to two thirds of the power | Saves most of the commit only if power is skewed. The set remains. |
| Hand over only at checkpoints | Stops for good at a chain that replaces its set faster, as a young one does. |
| Changes in certificates | The RPC's `validators` needs every set, and nothing would authenticate those between two certificates. |
| Changes with Merkle proofs against both `validators_hash` values | Stateless, but over 256 bytes each, and a change of rank moves many leaves. |
| **Changes in headers, checked against the state; a handover at each checkpoint, or once a sixth of the power has moved** | 10 bytes a change |

This added `advance_validators` and `verify_transition` to the trait. The bound is on the total variation distance `d` between the
shares of the two sets: signers with over 2/3 of one have over `2/3 − d` of the other. So one comparison replaces the light client's
count of overlapping signatures, and it holds for any commit, which keeps the choice of handovers a function of the headers. A third
would be safe under CometBFT's assumptions. A sixth makes a forger need half of the power, and costs handovers only after large moves.

A certificate carries its own changes from the last handover. Proofs and fork checks therefore need no header in between.

## The storage cap

The target is 1.5% with 50 KB blocks, 150 validators and a change in every second block: 750 bytes a block. With 1,024 symbols the
slice takes 595 to 620 of them. Measured figures are from `generate_cometbft_chain genesis.toml 11000 34000 SYMBOL_COUNT` and
`generate_chain --ledger standard --allow-key-replacements --validator-count 150 --handover-interval 2 --max-block-bytes 100000`, then `import`.

| CometBFT | Headers, bytes a block | With the slice |
| --- | --- | --- |
| Each change a handover (computed) | 9,200 | 19.5% |
| Changes in headers | 533 | 2.30% |
| And Zstandard on each complete segment (computed) | 355 | 1.95% |
| And no `last_block_id` | 291 | 1.82% |
| **And 1,792 symbols** | 291 | 1.26% |
| The 533 bytes with 3,584 symbols (computed) | 533 | 1.48% |

| Standard ledger | Headers, bytes a block | With the slice |
| --- | --- | --- |
| Each change a handover (computed) | 5,800 | 12.7% |
| Replacements of up to a sixth, compressed | 215 | 1.61% |
| **And 1,280 symbols** | 215 | 1.37% |
| Replacements of up to a third, with 1,024 symbols (computed) | 160 | 1.50% |

The first attempt ended at 2.30%, with the conclusion that no header which verifies by itself fits. That holds only for 1,024 symbols: a
CometBFT header has four unpredictable hashes and a length proof, 190 bytes, where 130 are left. The wrong assumption was that the slice
is fixed. It is 12 symbols, so `symbol_count` trades its size for the number of nodes that a network needs, and the smaller headers halve
that price. `cometbft genesis` takes the least count that fits with the worst padding, which is why 1,536 is not chosen.

The test chain first had one value in six hash fields, one proposer and equal vote times. That would have flattered compression, so it
now has the entropy of a busy chain.

A block id was SHA-256 of the `BlockID`, and each header repeated its parent's 72 bytes, which no compressor can derive. With a zero byte
before it, the id is the leaf that the next header's Merkle tree needs. The RPC rebuilds the field from the parent.

A codec for each ledger would save about 20 more bytes, or 16 beyond that by recomputing `next_validators_hash` at about 13 ms for each
segment read (both computed). Zstandard serves all ledgers. Deflate's window of 32 KiB does not reach from a handover to the set before it.

A header of the standard ledger repeats all replacements since the last handover, 440 bytes on average, which compression removes on
disk. So the id covers them, certificates keep their format, and a proof needs only handovers. A forger needs half of the keys instead
of two thirds, as on CometBFT; a third already suffices to certify two branches.

Replacements were first on for every standard chain, which was wrong: chains that never replace a key also fell to half, and a forged
header can omit a replacement, so it revokes no key. They are now the genesis option `allow_key_replacements`. Fork detection also compared
whole states, so a replacement at the tip hid its term; it now compares `get_term_validators`.

Headers as coded bundles, like certificates, would fit with 1,024 symbols. It was not built: header sync, the repair of a store, proofs,
fork checks and every check of a symbol would depend on a decoding from about 85 peers, where today one honest peer is enough.

## Proofs and forks

The id does not cover a header's changes, and a proof had only handovers, so a proof could carry false changes in its record. Now
`verify_proof` checks the block's transition. Where that needs earlier changes, the proof has the headers since the last handover. They
need no authentication of their own, since the block's `validators_hash` fixes their result.

A commit is encoded against its own handover's set. The present validators with other powers therefore did not verify an old fork's
commit, and counted as retired. The test is now whether its signers hold two thirds of the present power. Comparing the members of the
two sets would be wrong: one retired validator with 70% of the old power could then halt the network.

## Epochs

Symbols end at parts. With 256 MiB epochs a rebuild of 269 MB downloaded 317 MB, and a slice takes 1.3%. `genesis` writes 512 MiB, where
it takes 1.24%, which also leaves 40% more for headers.

## Libraries

`tendermint-proto` has the messages and most of their JSON. The `tendermint` crate's types reject or normalize some fields, and a block
must encode to the same bytes, so it is not used. `ed25519-zebra` implements ZIP 215, CometBFT's rule, on the curve library that the
workspace already has. Under that rule a batch has the verdict of single checks.

## Checks

- A recording of 100 blocks from CometBFT 0.38.19 went through `genesis` and `feed` into one node. A second node returned all 300
  responses equal, with proposer priorities through 7 changes of power. Only `canonical` of the last commit differs, since that is the
  tip. The recording adds and removes no validator, so those steps of the priorities follow CometBFT's algorithm untested.
- `tendermint-rpc` 0.41's `HttpClient` parsed equal blocks, commits, headers and validators from the node and from the recording, and
  the node's `status`. That was a separate program, since its dependencies would lengthen every build.
- Blocks of Osmosis, Cronos and Crypto.org, one with evidence, encode to their own hashes and roots, and back to the same JSON.
- `cometbft_chain_of_2_gb_is_rebuilt_from_liars`, with 195 processes of which a third lie: the output was exact after 69 s on an overloaded
  machine, with 33 liars banned, no honest ban on any node, and 648 MB of memory. A node with only its slice then returned a block by RPC.
- With one epoch, a joiner then copied a slice exactly. So did one on the standard ledger with 50 KB blocks and 1,280 symbols, after an
  exact rebuild from 243 nodes; its directory took 1.44% beside the raw tail. `cometbft_chain_of_50_kb_blocks_fits_the_cap` has not run to
  its end: its 341 imports took over 8 minutes on an overloaded machine.
- The one-epoch form first failed three times. Its first step wanted a newcomer to meet a false length, but started it beside a whole
  network, in which an honest peer could supply the headers first, or the liar a later batch. The liar is now its only peer.
- `scenarios/handovers.toml` without a manifest key, or `fat-pipe.toml` with 150 validators, starts each stored node with all certificates
  raw. They exceed the cap until the nodes have verified and coded them, 7 CPU s each, which starves a network on one machine.
