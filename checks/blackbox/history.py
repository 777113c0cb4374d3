"""Derives from an event log what was true at a given time."""

import bisect
import math
from collections import defaultdict
from collections.abc import Iterator
from typing import TypeVar

from .events import BaseEvent, Event, Exchange, Fault, Produced, Setup, Status, StatusProbe, Submission
from .formats import MIN_SAVED_SLICES

EventType = TypeVar("EventType", bound=BaseEvent)


class History:
    def __init__(self, events: list[Event]) -> None:
        self._events = events
        (self.setup,) = self.select_events(Setup)
        self.true_blocks = {block.height: block for block in self.select_events(Produced)}
        self._faults: defaultdict[str, list[Fault]] = defaultdict(list)
        for fault in self.select_events(Fault):
            self._faults[fault.node].append(fault)
        # A process is identified by its node and its start time.
        self._statuses: defaultdict[tuple[str, float], list[tuple[StatusProbe, Status]]] = defaultdict(list)
        for probe, status in sorted(self.select_statuses(), key=lambda pair: pair[0].start_s):
            process_start_s = self.get_last_fault_s(probe.node, "start", probe.end_s)
            if process_start_s < probe.start_s:
                self._statuses[probe.node, process_start_s].append((probe, status))

        self._acknowledgments: defaultdict[str, list[Submission]] = defaultdict(list)
        self._first_sent_s = dict.fromkeys(range(self.setup.imported_block_count), 0.0)
        for submission in sorted(self.select_events(Submission), key=lambda submission: submission.start_s):
            # A record without a true certificate cannot make its height known.
            is_certified = submission.forgery in (None, "changed_body", "cut", "fork")
            for height in range(submission.first_height, submission.last_height + 1) if is_certified else ():
                self._first_sent_s.setdefault(height, submission.start_s)
            if submission.code == 200 and submission.forgery is None:
                self._acknowledgments[submission.node].append(submission)

    def select_events(self, event_type: type[EventType]) -> list[EventType]:
        return [event for event in self._events if isinstance(event, event_type)]

    def select_statuses(self) -> Iterator[tuple[StatusProbe, Status]]:
        return ((probe, probe.status) for probe in self.select_events(StatusProbe) if probe.status)

    def get_true_tip(self, time_s: float) -> int:
        return math.floor((time_s - self.setup.origin_s) / self.setup.block_interval_s)

    def get_first_sent_s(self, height: int) -> float:
        """Returns the earliest time at which any node can have had this height."""
        return self._first_sent_s.get(height, math.inf)

    def get_last_fault_s(self, node: str, action: str, time_s: float) -> float:
        return max((f.end_s for f in self._faults[node] if f.action == action and f.end_s <= time_s), default=0.0)

    def is_damaged(self, node: str, time_s: float) -> bool:
        replacement_s = max(self.get_last_fault_s(node, action, time_s) for action in ("wipe", "rollback"))
        return self.get_last_fault_s(node, "damage", time_s) > replacement_s

    def get_acknowledgments(self, exchange: Exchange) -> list[Submission]:
        """Returns the earlier 200 responses of this node that no wipe, rollback or damage has voided."""
        if self.is_damaged(exchange.node, exchange.end_s):
            return []
        wipe_s = self.get_last_fault_s(exchange.node, "wipe", exchange.end_s)
        earlier = [s for s in self._acknowledgments[exchange.node] if wipe_s < s.start_s and s.end_s < exchange.start_s]
        for fault in self._faults[exchange.node]:
            if fault.action == "rollback" and fault.end_s <= exchange.end_s:
                snapshot_s = self.get_last_fault_s(exchange.node, "snapshot", fault.end_s)
                earlier = [s for s in earlier if s.end_s < snapshot_s or s.start_s > fault.end_s]
        return earlier

    def get_process_statuses(self, node: str, time_s: float) -> list[tuple[StatusProbe, Status]]:
        """Returns the statuses that certainly came from the last process that started before `time_s`."""
        return self._statuses[node, self.get_last_fault_s(node, "start", time_s)]

    def get_next_status(self, exchange: Exchange) -> Status | None:
        """Returns the first status that the same process gave after `exchange`, unless damage may have lowered it."""
        statuses = self.get_process_statuses(exchange.node, exchange.start_s)
        index = bisect.bisect(statuses, exchange.end_s, key=lambda pair: pair[0].start_s)
        if index == len(statuses) or self.is_damaged(exchange.node, statuses[index][0].end_s):
            return None
        return statuses[index][1]

    def get_min_known_tip(self, exchange: Exchange) -> int:
        """Returns the highest height that the node has shown to know before `exchange`, or -1."""
        if self.is_damaged(exchange.node, exchange.end_s):
            return -1
        heights = [submission.last_height for submission in self.get_acknowledgments(exchange)]
        for probe, status in self.get_process_statuses(exchange.node, exchange.end_s):
            if probe.end_s < exchange.start_s and status.header_height is not None:
                heights.append(status.header_height)
        return max(heights, default=-1)

    def get_earliest_saved_s(self, height: int) -> float:
        """Returns when `MIN_SAVED_SLICES` hosts had first run since the epoch of `height` could be sealed."""
        sealing_height = next((last for last in self.setup.epoch_last_heights if last >= height), -1)
        sealed_s = self.get_first_sent_s(sealing_height)
        host_times_s: defaultdict[str, float] = defaultdict(lambda: math.inf)
        for node, faults in self._faults.items():
            stop_s = max(self.get_last_fault_s(node, action, sealed_s) for action in ("kill", "terminate"))
            for start in (fault for fault in faults if fault.action == "start" and fault.end_s > stop_s):
                host_times_s[start.detail] = min(host_times_s[start.detail], max(start.end_s, sealed_s))
        times_s = sorted(host_times_s.values())
        return times_s[MIN_SAVED_SLICES - 1] if len(times_s) >= MIN_SAVED_SLICES else math.inf
