"""One function for each promise in README.md. Each yields the events that breach it, with the reason."""

import functools
import re
from collections.abc import Callable, Iterator

from .events import (
    BaseEvent,
    CommandExit,
    DirectorySize,
    Fault,
    OutputFile,
    PeakMemory,
    ProofCheck,
    Read,
    ReadyProbe,
    Rebuild,
    Recovery,
    ResumedOutput,
    Submission,
    UnexpectedExit,
)
from .formats import CERTIFICATE_INTERVAL, CHECKPOINT_INTERVAL, MIN_SAVED_SLICES
from .history import History

Breaches = Iterator[tuple[BaseEvent, str]]
MAX_READY_LAG_BLOCKS = 20
STORAGE_FRACTION = 0.015
STORAGE_ALLOWANCE_BYTES = 1 << 20


def select_deliveries(history: History) -> list[Read | OutputFile]:
    rebuild_outputs = [rebuild.output for rebuild in history.select_events(Rebuild)]
    return [*history.select_events(Read), *history.select_events(OutputFile), *rebuild_outputs]


def check_true_blocks(history: History) -> Breaches:
    for delivery in select_deliveries(history):
        for block in delivery.blocks:
            true_block = history.true_blocks.get(block.height)
            if true_block is None or block.digest != true_block.digest:
                yield delivery, f"height {block.height} differs from the ledger"
            is_checkpoint = block.height % CHECKPOINT_INTERVAL == 0
            if block.certificate == "invalid" or (block.certificate == "absent" and is_checkpoint):
                yield delivery, f"the certificate of height {block.height} is {block.certificate}"


def check_order(history: History) -> Breaches:
    for delivery in select_deliveries(history):
        for expected_height, block in enumerate(delivery.blocks, delivery.from_height):
            if block.height != expected_height:
                yield delivery, f"expected height {expected_height}, got {block.height}"
                break


def check_clean_ends(history: History) -> Breaches:
    for read in history.select_events(Read):
        last_height = read.from_height + len(read.blocks) - 1
        if read.until_height is not None and last_height > read.until_height:
            yield read, f"height {last_height} is above until={read.until_height}"
        if read.code != 200 or read.end != "clean":
            continue
        if read.trailing_bytes or not read.blocks:
            yield read, "the response ended cleanly without a complete last record"
        elif last_height != read.until_height and (read.follow or last_height < history.get_min_known_tip(read)):
            yield read, f"the response ended cleanly but early, at height {last_height}"


def check_status_codes(history: History) -> Breaches:
    for read in history.select_events(Read):
        if read.code not in (None, 200, 404, 503):
            yield read, f"undocumented status code {read.code}"
        if read.code == 404 and read.from_height <= (tip_height := history.get_min_known_tip(read)):
            yield read, f"404, although the node knew height {tip_height}"
    for submission in history.select_events(Submission):
        if submission.code not in (None, 408, 409, 503, 400 if submission.forgery else 200):
            yield submission, f"status code {submission.code} for forgery={submission.forgery}"
        if (
            submission.code == 409
            and not submission.awaits_link
            and (submission.next_height or 0) >= max(submission.first_height, 1)
        ):
            yield submission, "409 without a gap"


def check_acknowledgments(history: History) -> Breaches:
    for submission in history.select_events(Submission):
        next_height = submission.next_height
        if next_height is not None and any(
            s.first_height <= next_height <= s.last_height for s in history.get_acknowledgments(submission)
        ):
            yield submission, f"the node asks again for height {next_height}, which it acknowledged"
    for read in history.select_events(Read):
        if read.requirement == "restored" and not read.is_complete():
            yield read, "blocks of a lost epoch were posted, and the node alone cannot return them"
        if read.requirement != "acknowledged" or read.is_complete():
            continue
        # A saved epoch may be pruned, and then needs peers.
        may_be_pruned = history.get_earliest_saved_s(read.from_height) < read.end_s
        batches = [(s.first_height, s.last_height) for s in history.get_acknowledgments(read)]
        if (read.from_height, read.until_height) in batches and not may_be_pruned:
            yield read, "the node alone cannot return blocks that it acknowledged"


def check_next_heights(history: History) -> Breaches:
    for read in history.select_events(Read):
        if read.requirement == "below_next_height" and not read.is_complete():
            yield read, "the client obeyed next_height, and the node alone cannot return the chain"


def check_certificates(history: History) -> Breaches:
    for delivery in select_deliveries(history):
        for block in delivery.blocks:
            if block.certificate == "absent" and block.height % CERTIFICATE_INTERVAL == 0:
                yield delivery, f"height {block.height} lacks its scheduled certificate"
    for read in history.select_events(Read):
        if read.requirement == "certified" and not read.is_certified():
            yield read, "the network does not return a certificate that it was given"


def check_proofs(history: History) -> Breaches:
    for proof in history.select_events(ProofCheck):
        if proof.exit_code != (1 if proof.is_altered else 0):
            yield proof, f"exit code {proof.exit_code}"
        elif not proof.exit_code and not proof.has_true_body:
            yield proof, "the proven body is not the ledger's"


def check_complete_outputs(history: History) -> Breaches:
    for resumed in history.select_events(ResumedOutput):
        blocks = resumed.output.blocks
        is_true = not resumed.output.trailing_bytes and all(
            height in history.true_blocks
            and block.digest == history.true_blocks[height].digest
            and block.certificate != "invalid"
            for height, block in enumerate(blocks)
        )
        if resumed.exit_code not in ((0,) if resumed.must_complete else (0, 1, 3)):
            yield resumed, f"exit code {resumed.exit_code}"
        if not resumed.exit_code and not (is_true and len(blocks) > resumed.until_height):
            yield resumed, "exit code 0, but the file is not the true chain up to until_height"


def check_user_files(history: History) -> Breaches:
    for resumed in history.select_events(ResumedOutput):
        if resumed.is_foreign and not resumed.is_unchanged:
            yield resumed, "a file that is not of this chain was changed"
        elif resumed.lost_heights:
            yield resumed, f"{len(resumed.lost_heights)} true blocks were removed from the file"


def check_fork_halts(history: History) -> Breaches:
    for fork in (submission for submission in history.select_events(Submission) if submission.forgery == "fork"):
        for probe, status in history.select_statuses():
            if status.ready and probe.node == fork.node and probe.start_s > fork.end_s:
                yield probe, "ready after a certified fork"


def check_readiness(history: History) -> Breaches:
    for probe, status in history.select_statuses():
        tip_height = max(history.get_true_tip(probe.start_s), status.header_height or 0)
        if status.ready and (status.delivered_height or 0) < tip_height - MAX_READY_LAG_BLOCKS:
            yield probe, f"ready while the true tip is {tip_height}"
        if not status.ready and not status.not_ready_reason:
            yield probe, "not ready, with no reason"
    for ready_probe in history.select_events(ReadyProbe):
        if ready_probe.code != 200:
            continue
        min_height = history.get_true_tip(ready_probe.start_s) - MAX_READY_LAG_BLOCKS
        if history.get_first_sent_s(min_height) > ready_probe.end_s:
            yield ready_probe, f"ready before height {min_height} was sent to any node"
        next_status = history.get_next_status(ready_probe)
        if next_status and (next_status.delivered_height or 0) < min_height:
            yield ready_probe, f"ready, but delivered_height is then {next_status.delivered_height} < {min_height}"


def check_reported_heights(history: History) -> Breaches:
    for probe, status in history.select_statuses():
        for height in (status.header_height, status.delivered_height):
            if height is not None and history.get_first_sent_s(height) > probe.end_s:
                yield probe, f"height {height} had not been sent to any node"
    for output in history.select_events(OutputFile):
        statuses = history.get_process_statuses(output.node, output.end_s)
        heights = [status.delivered_height for _, status in statuses if status.delivered_height is not None]
        if max(heights, default=-1) >= len(output.blocks):
            yield output, f"delivered_height was {max(heights)}, but the output has {len(output.blocks)} blocks"


def check_saving(history: History) -> Breaches:
    get_earliest_saved_s = functools.cache(history.get_earliest_saved_s)
    for probe, status in history.select_statuses():
        if status.saved_height is not None and get_earliest_saved_s(status.saved_height) > probe.end_s:
            yield probe, f"saved_height is set before {MIN_SAVED_SLICES} hosts can hold a slice"
    for read in history.select_events(Read):
        if read.requirement == "unpruned" and not read.is_complete():
            yield read, "the node alone cannot return a chain that the network has not saved"


def check_disk_use(history: History) -> Breaches:
    sealing_height = history.setup.epoch_last_heights[-1]
    for size in history.select_events(DirectorySize):
        is_saved = history.get_earliest_saved_s(sealing_height) < size.end_s
        blocks = [b for b in history.true_blocks.values() if history.get_first_sent_s(b.height) <= size.end_s]
        sealed_bytes = sum(b.body_bytes for b in blocks if b.height <= sealing_height)
        tail_bytes = sum(b.record_bytes for b in blocks if not is_saved or b.height > sealing_height)
        max_bytes = int(STORAGE_FRACTION * sealed_bytes) + tail_bytes + STORAGE_ALLOWANCE_BYTES
        if size.size_bytes > max_bytes:
            yield size, f"the directory is over its bound of {max_bytes} bytes"


def check_bans(history: History) -> Breaches:
    liar_hosts = {fault.detail for fault in history.select_events(Fault) if fault.action == "false_branch"}
    for probe, status in history.select_statuses():
        liar_count = sum(str(peer["address"]).split(":")[0] in liar_hosts for peer in status.banned_peers)
        if status.banned_peer_count > liar_count:
            yield probe, "a ban of a peer that has not lied"


def check_rebuilds(history: History) -> Breaches:
    for rebuild in history.select_events(Rebuild):
        next_height = rebuild.output.from_height + len(rebuild.output.blocks)
        if rebuild.exit_code != (0 if rebuild.is_rebuildable else 3):
            yield rebuild, f"exit code {rebuild.exit_code}"
        elif rebuild.output.trailing_bytes:
            yield rebuild, "the output ends with a partial record"
        elif rebuild.is_rebuildable and next_height <= history.get_true_tip(rebuild.start_s) - MAX_READY_LAG_BLOCKS:
            yield rebuild, f"exit code 0 before height {next_height}"
        elif not rebuild.is_rebuildable and not re.search(rf"height (is )?{next_height}\b", rebuild.last_log_line):
            yield rebuild, f"standard error does not name the first missing height, {next_height}"


def check_recovery(history: History) -> Breaches:
    for unexpected_exit in history.select_events(UnexpectedExit):
        yield unexpected_exit, "the process ended by itself"
    for recovery in history.select_events(Recovery):
        if recovery.pending:
            yield recovery, "not met at the timeout"
    for read in history.select_events(Read):
        if read.requirement == "recovered" and not read.is_complete():
            yield read, "a read failed after all faults had ended"


def check_exit_codes(history: History) -> Breaches:
    for command in history.select_events(CommandExit):
        if command.exit_code != command.expected_exit_code:
            yield command, f"expected exit code {command.expected_exit_code}, got {command.exit_code}"


def check_memory_use(history: History) -> Breaches:
    for peak in history.select_events(PeakMemory):
        if peak.resident_bytes > peak.limit_bytes:
            yield peak, "resident memory is over --memory-limit"


Check = Callable[[History], Breaches]
CHECKS: list[Check] = [
    check_true_blocks,
    check_order,
    check_clean_ends,
    check_status_codes,
    check_acknowledgments,
    check_next_heights,
    check_certificates,
    check_proofs,
    check_complete_outputs,
    check_user_files,
    check_fork_halts,
    check_readiness,
    check_reported_heights,
    check_saving,
    check_disk_use,
    check_bans,
    check_rebuilds,
    check_recovery,
    check_exit_codes,
    check_memory_use,
]
