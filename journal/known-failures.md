# Failures reported in similar systems

Each is a case that the design must handle, with the test that shows it.

| Failure | Cistern | Test |
| --- | --- | --- |
| Sync is stuck because one range has no source | Names the height, stays not ready, and finishes when holders return | `imported_chain_is_rebuilt_and_is_unavailable_while_too_few_holders_are_up` |
| The seed is overloaded or gone | Needs one answer from it, once | `nodes_that_a_full_seed_evicts_unanswered_retry_soon`, `saved_book_replaces_a_seed_that_is_gone` |
| A slow local link makes a timeout evict peer after peer | Scales deadlines with the link's load | `slow_local_link_causes_no_ban_and_few_wasted_bytes` |
| One peer's inflated height keeps a node syncing | Follows certified headers only | `stale-peers.toml` |
| "Synced" while far behind, also after a crash | Starts not ready, and computes readiness at each query | `stale-peers.toml` |
| At the tip, with a hole in old history | Stops offering it, and encodes it again | `deleted_middle_slice_is_encoded_again`, `scrub_finds_damage_that_nobody_reads` |
| A full disk marks a valid chain invalid | Blames nobody, and resumes | `full_disk_blames_no_peer_and_the_node_resumes_when_space_is_freed` |
| No restart after a truncated file, a power loss or a kill | Starts from any crash point | `damage_while_stopped_is_contained_and_recoverable`, `own_torn_or_zero_filled_tail_is_continued_at_any_offset` |
| Blocks are in neither the old nor the new store | Prunes only after it has read its slice back | `power_loss_at_any_write_loses_nothing_confirmed` |
| Memory grows with the gap or with a slow consumer | Fetches no faster than the consumer reads | `slow_consumer_of_a_long_history_keeps_memory_within_the_limit` |
| No peers after an outage, until a restart | Never gives an address up | `partitions_merge_and_an_isolated_node_returns`, `stale-peers.toml` |
| Half-open connections use up descriptors | Reserves descriptors for the store | `half_open_connections_leave_descriptors_for_the_store`, `node_survives_a_failed_accept` |
| Clock skew silently drops honest peers | Drops no one, and names the clock | `wrong_local_clock_is_named`, `stale-peers.toml` |
| An altered block passes the Merkle check | Checks length and padding, and blames the sender | `every_byte_of_every_symbol_is_covered`, `body_must_have_the_length_that_the_header_states` |
