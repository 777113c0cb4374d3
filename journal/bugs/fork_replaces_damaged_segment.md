# A fork replaced damaged headers

- **Found by:** a model that tested the operator's tools.
- **How it showed:** a node held 600 blocks, and one bit flipped in its segment of heights 257 to 512. An `import` or a peer supplied a certified
  branch of heights 500 to 505. The node returned its blocks, often with a certificate of the held chain, also after `clear-fork`. The held
  chain then halted the node.
- **Cause:** a certificate of the current validators confirmed any replacement. The search for a fork knows no id within the damage, apart
  from the ends of epochs.
- **Fix:** such a replacement is also compared with the recent block ids, the ids of certificate bundles, the last stored certificate, and the
  raw bodies after that. If one conflicts, the headers wait until they link to a known id, as those of retired validators do. That data may
  itself be stale, so it halts nothing and refuses no linked header. The copy after a late mount has the same check. A cleared branch is refused
  within damage, as it is beyond a lost tip.
- **Cost:** one certificate check for each batch that ends within damage. Without stored certificates, it reads up to an epoch of raw bodies.
- **Left:** the branch is accepted if it begins and ends within the damage and within one epoch, and the node has none of that data for its
  heights. Its blocks are certified, and the held chain then halts the node. `clear-fork` would keep the wrong part. Earlier releases recorded
  no recent ids.
- **Failed attempt:** every replacement had to link to a known id. The expected failure then passes, but no request or archive that ends within
  the damage restores anything. `damaged_headers_are_reported_across_a_restart_until_they_are_posted_again` and
  `vanished_subdirectory_is_reported_until_its_blocks_are_posted_again` got 409 for valid POSTs, and `input_may_end_within_damaged_headers` failed.
  That would affect every repair, with or without a fork. The attempt was undone.
- **Tests:** those in `crates/node/tests/executor/restoration.rs`, with the expected failure
  `fork_does_not_replace_damaged_headers_of_which_nothing_else_is_stored`; `hidden_branch_that_ends_within_damaged_headers_does_not_replace_them`;
  `checks/regressions/fork_replaces_damaged_segment.py` and `cleared_branch_replaces_damage.py`.

Closed by [hash links](../pinned-block.md#anchors), at the cost that the failed attempt names.
