"""Judges an event log, and prints its counts and breaches."""

from collections import Counter
from pathlib import Path

import msgspec

from .command_promises import COMMAND_CHECKS
from .events import Answer, Exchange, Fault, Measurement, Read, Submission, read_events
from .history import History
from .mutations import apply_mutations
from .promises import CHECKS, select_deliveries

MAX_PRINTED_BREACHES = 8
MAX_PRINTED_EVENT_CHARACTERS = 700


def count_events(history: History) -> Counter[str]:
    counts = Counter(f"fault {fault.action}" for fault in history.select_events(Fault))
    for exchange in history.select_events(Exchange):
        kind = type(exchange).__name__
        if isinstance(exchange, Submission) and exchange.forgery:
            kind = "Forgery"
        elif isinstance(exchange, Read) and exchange.is_stream:
            kind = "Stream"
        end = f" {exchange.end}" if isinstance(exchange, Read) and exchange.code == 200 else ""
        counts[f"{kind} {exchange.code or 'unanswered'}{end}"] += 1
    counts["answers compared"] = len(history.select_events(Answer))
    counts["measurements"] = len(history.select_events(Measurement))
    counts["blocks compared"] = sum(len(delivery.blocks) for delivery in select_deliveries(history))
    return counts


def judge_log(path: Path) -> bool:
    """Returns whether the log has no breach, and every check detects its mutations."""
    events = list(read_events(path))
    history = History(events)
    print(", ".join(f"{name}: {count}" for name, count in sorted(count_events(history).items())))
    breach_count = 0
    for check in CHECKS + COMMAND_CHECKS:
        breaches = list(check(history))
        breach_count += len(breaches)
        for event, reason in breaches[:MAX_PRINTED_BREACHES]:
            encoded_event = msgspec.json.encode(event).decode()[:MAX_PRINTED_EVENT_CHARACTERS]
            print(f"BREACH {check.__name__} ({len(breaches)} in all): {reason}\n  at {event.end_s}: {encoded_event}")
    print(f"{len(events)} events, {breach_count} breaches")
    if breach_count:
        return False
    detections = apply_mutations(events)
    undetected = [name for name, is_detected in detections.items() if not is_detected]
    print(f"{len(detections)} falsified events, undetected: {undetected}")
    return not undetected
