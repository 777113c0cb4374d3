"""The falsified events for `command_promises`: one for each rule and subject that a log has exercised."""

from collections.abc import Iterator

from msgspec.structs import replace

from . import command_promises as checks
from .events import Answer, Event, HeaderRead, Measurement, Read
from .history import History
from .promises import MAX_READY_LAG_BLOCKS, Check


def falsify_value(value: object) -> object:
    """Changes only the last leaf of `value`."""
    match value:
        case bool():
            return not value
        case int():
            return value + 1
        case list([*prefix, last]):
            return [*prefix, falsify_value(last)]
        case dict() if value:
            key = list(value)[-1]
            return value | {key: falsify_value(value[key])}
    return f"{value}0"


def mutate_commands(history: History) -> Iterator[tuple[str, Check, Event]]:
    header_reads = [read for read in history.select_events(HeaderRead) if read.header]
    for read in header_reads[-1:]:
        assert read.header is not None
        yield "false header", checks.check_headers, replace(read, header=replace(read.header, body_bytes=-1))
        yield "header with status 500", checks.check_headers, replace(read, code=500, header=None)
        tip_height = history.get_true_tip(history.get_last_fault_s(read.node, "start", read.start_s))
        stale_read = replace(read, code=404, header=None, from_height=tip_height - MAX_READY_LAG_BLOCKS)
        yield "404 from an old disk", checks.check_catching_up, stale_read
    if read_below_tip := next((r for r in header_reads if r.from_height <= history.get_min_known_tip(r)), None):
        yield "404 for a known header", checks.check_headers, replace(read_below_tip, code=404, header=None)
    for drained in [read for read in history.select_events(Read) if read.requirement == "drained"][-1:]:
        yield "last block lost in a drain", checks.check_drains, replace(drained, blocks=drained.blocks[:-1])
    for subject, answer in {answer.subject: answer for answer in history.select_events(Answer)}.items():
        yield subject, checks.check_answers, replace(answer, actual=falsify_value(answer.actual))
    for subject, measured in {measured.subject: measured for measured in history.select_events(Measurement)}.items():
        yield subject, checks.check_measurements, replace(measured, value=measured.limit + 1)
