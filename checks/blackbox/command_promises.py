"""The promises of the commands, flags and requests that release 0.3.0 added, in the form of `promises`."""

from .events import Answer, HeaderRead, Measurement, Read
from .history import History
from .promises import MAX_READY_LAG_BLOCKS, Breaches, Check


def check_headers(history: History) -> Breaches:
    for read in history.select_events(HeaderRead):
        true_block = history.true_blocks.get(read.from_height)
        if read.code not in (None, 200, 404, 503):
            yield read, f"undocumented status code {read.code}"
        if read.header and (true_block is None or read.header != true_block.header):
            yield read, "the header differs from the ledger"
        if read.code == 404 and read.from_height <= (tip_height := history.get_min_known_tip(read)):
            yield read, f"404, although the node knew height {tip_height}"


def check_catching_up(history: History) -> Breaches:
    """Only a process that has been ready may answer 404, whatever its disk held at the start."""
    reads: list[Read | HeaderRead] = [*history.select_events(Read), *history.select_events(HeaderRead)]
    for read in reads:
        if read.code == 404:
            tip_height = history.get_true_tip(history.get_last_fault_s(read.node, "start", read.start_s))
            if read.from_height <= tip_height - MAX_READY_LAG_BLOCKS:
                yield read, f"404 from a process that started at the true tip {tip_height}"


def check_drains(history: History) -> Breaches:
    for read in history.select_events(Read):
        if read.requirement == "drained" and not read.is_complete():
            yield read, "drain exited 0, and the nodes that stay cannot return the leaving node's blocks"


def check_answers(history: History) -> Breaches:
    for answer in history.select_events(Answer):
        if answer.actual != answer.expected:
            yield answer, answer.subject


def check_measurements(history: History) -> Breaches:
    for measurement in history.select_events(Measurement):
        if measurement.value > measurement.limit:
            yield measurement, measurement.subject


COMMAND_CHECKS: list[Check] = [check_headers, check_catching_up, check_drains, check_answers, check_measurements]
