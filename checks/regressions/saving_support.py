"""A network that starts from an archive and a manifest key, and then saves, prunes and releases two epochs."""

from collections.abc import Iterator, Sequence
from pathlib import Path

from durability_support import ValidatorChain, log_progress, summarize_statuses, wait_for_nodes
from harness import Node, get_unix_time_ms, require_condition, wait_until
from volunteer_support import generate_key, run_verify, write_genesis
from window_support import measure_raw_epochs

SLICE_COUNT, MIN_SAVED_SLICES = 256, 110
BODY_BYTES = 8192
# The archive ends within an interval of certificates, whose bundle the network completes with later blocks.
EPOCH_BLOCK_COUNT = 1100
ARCHIVED_HEIGHTS, POSTED_HEIGHTS = range(EPOCH_BLOCK_COUNT + 2), range(EPOCH_BLOCK_COUNT + 2, 2 * EPOCH_BLOCK_COUNT + 2)
MAX_UNPRUNED_BYTES = 256 << 10
STEP_TIMEOUT_S = 240


class ArchivedNetwork:
    def __init__(self) -> None:
        self.chain = chain = ValidatorChain(
            validator_count=12,
            signature_count=9,
            block_interval_ms=600_000,
            body_bytes=BODY_BYTES,
            epoch_bytes=EPOCH_BLOCK_COUNT * BODY_BYTES,
        )
        first_timestamp_ms = get_unix_time_ms() - POSTED_HEIGHTS.stop * chain.block_interval_ms
        for _ in range(POSTED_HEIGHTS.stop):
            chain.append_block(first_timestamp_ms)
        coding_values = {"slice_count": SLICE_COUNT, "min_saved_slices": MIN_SAVED_SLICES}
        self.genesis_path = write_genesis(chain, "keys.toml", [generate_key("0.key")], **coding_values)
        self.archive_path = chain.write_records(Path("archive.blocks"), ARCHIVED_HEIGHTS)
        self.archive = Node(self.genesis_path)
        self.archive.start_process(
            "--slice-id", SLICE_COUNT - 1, "--manifest-key", "0.key", "--archive", self.archive_path
        )
        self.archive.require_status(manifest_epoch_count=1)

    def start_volunteers(self, volunteers: Sequence[Node]) -> None:
        """Starts each of `volunteers` with its index as the slice id, and waits until all have copied epoch 0."""
        for slice_id, node in enumerate(volunteers):
            node.seed_addresses = [self.archive.listen_address]
            node.start_process("--slice-id", slice_id)
        has_copied = wait_for_nodes(volunteers, lambda status: status["slice_epoch_count"] == 1, STEP_TIMEOUT_S)
        summary = summarize_statuses(volunteers, "slice_epoch_count", "copied_epoch_count")
        require_condition(has_copied, f"the volunteers have not joined: {summary}")
        log_progress("the volunteers have joined:", summary)

    def check_pruning(self, fed_node: Node, volunteers: Sequence[Node]) -> Iterator[str]:
        """Posts a further epoch. All `volunteers` must then hold neither it nor the certificates raw."""
        fed_node.load_blocks(self.chain, POSTED_HEIGHTS)
        has_pruned = wait_for_nodes(
            volunteers,
            lambda status: (
                (status["slice_epoch_count"], status["unsaved_epoch_count"]) == (2, 0)
                and status["coded_certificate_count"] > EPOCH_BLOCK_COUNT
                and status["unsaved_certificate_bytes"] <= MAX_UNPRUNED_BYTES
            ),
            STEP_TIMEOUT_S,
        ) and wait_until(lambda: not any({0, 1} & measure_raw_epochs(node).keys() for node in volunteers), 60)
        names = ("slice_epoch_count", "copied_epoch_count", "unsaved_epoch_count", "unsaved_certificate_bytes")
        summary = summarize_statuses(volunteers, *names, "coded_certificate_count")
        log_progress(f"{has_pruned=}:", summary)
        if not has_pruned:
            yield f"not every volunteer has pruned: {summary}"

    def check_release(self) -> Iterator[str]:
        """The archive node and `verify --archive` must find epoch 0 saved. That node and its file are then deleted."""
        if not wait_for_nodes([self.archive], lambda status: status["saved_height"], STEP_TIMEOUT_S):
            yield "the archive node has not found the copies saved"
        result = run_verify(self.genesis_path, self.archive, "--archive", self.archive_path)
        log_progress("verify --archive:", result)
        if result.exit_code != 0:
            yield f"verify --archive: {result}"
        self.archive.delete_data()
        self.archive_path.unlink()
