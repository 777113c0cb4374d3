"""Shows that each check can fail: it must find one falsified event in a log that has no breach."""

from collections.abc import Callable, Iterator
from typing import TypeVar

from msgspec.structs import replace

from . import promises
from .command_mutations import mutate_commands
from .events import (
    Block,
    CommandExit,
    DirectorySize,
    Event,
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
from .history import History

Item = TypeVar("Item")
Mutations = Iterator[tuple[str, promises.Check, Event]]


def find_last(items: list[Item], is_match: Callable[[Item], object]) -> Item:
    for item in reversed(items):
        if is_match(item):
            return item
    raise ValueError("the log lacks an event to falsify, so the run has not exercised every promise")


def mutate_random_faults(history: History) -> Mutations:
    reads = history.select_events(Read)
    stream = find_last(reads, lambda read: read.requirement == "recovered" and history.get_min_known_tip(read) > 0)
    first, *others = stream.blocks
    for name, block in [
        ("changed body", Block(first.height, "0" * len(first.digest), first.certificate)),
        ("invalid certificate", Block(first.height, first.digest, "invalid")),
        ("checkpoint without a certificate", Block(first.height, first.digest, "absent")),
    ]:
        yield name, promises.check_true_blocks, replace(stream, blocks=[block, *others])
    bare_blocks = [replace(block, certificate="absent") for block in others]
    yield "omitted certificates", promises.check_certificates, replace(stream, blocks=[first, *bare_blocks])
    yield "skipped block", promises.check_order, replace(stream, blocks=[first, *others[1:]])
    yield "early clean end", promises.check_clean_ends, replace(stream, blocks=[first])
    yield "partial last record", promises.check_clean_ends, replace(stream, trailing_bytes=1)
    yield "404 below the tip", promises.check_status_codes, replace(stream, code=404, blocks=[])
    yield "pruned too early", promises.check_saving, replace(stream, requirement="unpruned", end="aborted")
    yield "failed read", promises.check_recovery, replace(stream, end="aborted")

    submissions = history.select_events(Submission)
    forged = find_last(submissions, lambda submission: submission.forgery)
    yield "accepted forgery", promises.check_status_codes, replace(forged, code=200)
    repeated = replace(forged, forgery="changed_certificate", first_height=0, last_height=0, code=200)
    yield "accepted repeat with a false certificate", promises.check_status_codes, repeated
    later = find_last(submissions, history.get_acknowledgments)
    acknowledged = history.get_acknowledgments(later)[-1]
    forgotten = replace(later, code=409, next_height=acknowledged.last_height)
    yield "forgotten acknowledgment", promises.check_acknowledgments, forgotten
    lost = replace(stream, node=later.node, start_s=later.start_s, end_s=later.end_s, requirement="acknowledged")
    lost = replace(lost, from_height=acknowledged.first_height, until_height=acknowledged.last_height, code=503)
    if history.get_earliest_saved_s(lost.from_height) > lost.end_s:
        yield "lost acknowledged block", promises.check_acknowledgments, lost

    probe, status = find_last(list(history.select_statuses()), lambda pair: pair[1].ready)
    stale_height = history.get_true_tip(probe.start_s) - promises.MAX_READY_LAG_BLOCKS - 1
    for name, check, false_status in [
        ("ready 21 blocks behind", promises.check_readiness, replace(status, delivered_height=stale_height)),
        ("inflated tip", promises.check_reported_heights, replace(status, header_height=1 << 40)),
        ("unsealed height saved", promises.check_saving, replace(status, saved_height=status.header_height)),
        ("ban", promises.check_bans, replace(status, banned_peer_count=1)),
    ]:
        yield name, check, replace(probe, status=false_status)
    outage_probe = find_last(
        history.select_events(ReadyProbe),
        lambda p: history.get_first_sent_s(history.get_true_tip(p.start_s) - promises.MAX_READY_LAG_BLOCKS) > p.end_s,
    )
    yield "ready during the feed's outage", promises.check_readiness, replace(outage_probe, code=200)

    output = find_last(
        history.select_events(OutputFile),
        lambda o: any(status.delivered_height for _, status in history.get_process_statuses(o.node, o.end_s)),
    )
    yield "short output", promises.check_reported_heights, replace(output, blocks=[])
    # A damaged node's directory may be far below the bound.
    size = max(history.select_events(DirectorySize), key=lambda size: size.size_bytes)
    yield "oversized directory", promises.check_disk_use, replace(size, size_bytes=2 * size.size_bytes + (2 << 20))
    rebuild = find_last(history.select_events(Rebuild), lambda r: r.is_rebuildable and not r.output.from_height)
    yield "short rebuild", promises.check_rebuilds, replace(rebuild, output=replace(rebuild.output, blocks=[first]))
    yield "crash", promises.check_recovery, UnexpectedExit(size.node, 101)
    yield "output starts late", promises.check_order, OutputFile(size.node, others, 0, from_height=first.height)
    command = find_last(history.select_events(CommandExit), lambda command: command.expected_exit_code)
    yield "unsaved archive accepted", promises.check_exit_codes, replace(command, exit_code=0)
    peak = find_last(history.select_events(PeakMemory), lambda peak: peak.resident_bytes)
    yield "memory over the limit", promises.check_memory_use, replace(peak, resident_bytes=peak.limit_bytes + 1)


def find_required_read(history: History) -> Read:
    return find_last(history.select_events(Read), lambda read: read.requirement)


def mutate_reinstall(history: History) -> Mutations:
    yield "no raw copy after a reinstall", promises.check_saving, replace(find_required_read(history), end="aborted")
    probe, status = find_last(list(history.select_statuses()), lambda pair: pair[1].ready)
    false_status = replace(status, saved_height=history.setup.epoch_last_heights[0])
    yield "saved by one host's identities", promises.check_saving, replace(probe, status=false_status)


def mutate_next_height(history: History) -> Mutations:
    yield "missing bodies", promises.check_next_heights, replace(find_required_read(history), end="aborted")


def mutate_lost_epoch(history: History) -> Mutations:
    for read in history.select_events(Read):
        yield f"height {read.from_height} not restored", promises.check_acknowledgments, replace(read, code=503)
    yield "no alarm", promises.check_recovery, replace(history.select_events(Recovery)[-1], pending=["node0"])


def mutate_certificates(history: History) -> Mutations:
    read = find_required_read(history)
    uncertified_block = replace(read.blocks[0], certificate="absent")
    yield "dropped certificate", promises.check_certificates, replace(read, blocks=[uncertified_block])
    proof = find_last(history.select_events(ProofCheck), lambda proof: not proof.is_altered)
    yield "altered proof accepted", promises.check_proofs, replace(proof, is_altered=True)
    yield "false body proven", promises.check_proofs, replace(proof, has_true_body=False)


def mutate_output_files(history: History) -> Mutations:
    complete = find_last(history.select_events(ResumedOutput), lambda resumed: resumed.must_complete)
    output, forged_block = complete.output, Block(complete.until_height + 1, "0", "absent")
    for name, false_output in [
        ("forged tail", replace(output, blocks=[*output.blocks, forged_block])),
        ("missing first record", replace(output, blocks=output.blocks[1:])),
        ("torn tail", replace(output, trailing_bytes=1)),
    ]:
        yield name, promises.check_complete_outputs, replace(complete, output=false_output)
    yield "true prefix refused", promises.check_complete_outputs, replace(complete, exit_code=1)
    yield "truncated archive", promises.check_user_files, replace(complete, lost_heights=[complete.until_height])
    foreign = find_last(history.select_events(ResumedOutput), lambda resumed: resumed.is_foreign)
    yield "erased foreign file", promises.check_user_files, replace(foreign, is_unchanged=False)


def mutate_fork(history: History) -> Mutations:
    restart = history.select_events(CommandExit)[-1]
    yield "no halt at a fork", promises.check_exit_codes, replace(restart, exit_code=0)
    probe, _ = find_last(list(history.select_statuses()), lambda pair: pair[1].ready)
    yield "ready after a fork", promises.check_fork_halts, replace(probe, start_s=restart.end_s, end_s=restart.end_s)


def mutate_clocks(history: History) -> Mutations:
    probe, status = next(history.select_statuses())
    yield "ready on a slow clock", promises.check_readiness, replace(probe, status=replace(status, ready=True))
    yield "200 on a slow clock", promises.check_readiness, replace(history.select_events(ReadyProbe)[0], code=200)


MUTATIONS_BY_SCENARIO = {
    "clocks": mutate_clocks,
    "small": mutate_random_faults,
    "large": mutate_random_faults,
    "small-partitions": mutate_random_faults,
    "large-partitions": mutate_random_faults,
    "reinstall": mutate_reinstall,
    "next-height": mutate_next_height,
    "lost-epoch": mutate_lost_epoch,
    "certificates": mutate_certificates,
    "output-files": mutate_output_files,
    "fork": mutate_fork,
}


def apply_mutations(events: list[Event]) -> dict[str, bool]:
    """Returns for each mutation whether its check has reported the falsified event."""
    history = History(events)
    scenario = history.setup.scenario
    mutations = list(MUTATIONS_BY_SCENARIO[scenario](history)) if scenario in MUTATIONS_BY_SCENARIO else []
    mutations += mutate_commands(history)
    if not mutations:
        raise ValueError(f"the log of {scenario} has no event to falsify")
    return {
        name: any(event is false_event for event, _ in check(History([*events, false_event])))
        for name, check, false_event in mutations
    }
