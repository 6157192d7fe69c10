"""Faults: each one that was due began, and hit something. Otherwise the drill tested less."""

from collections.abc import Iterator

from wattlease_lab.checks.findings import CheckTerms, Finding, offer_id
from wattlease_lab.record import DrillRecord, EventAnswer, FaultLine


def check(record: DrillRecord, terms: CheckTerms) -> Iterator[Finding]:
    begun = [fault for fault in record.lines(FaultLine) if fault.phase == "begin"]
    if len(begun) < (due := terms.timed_faults + _due_on_acceptance(record, terms)):
        yield Finding("incomplete", f"only {len(begun)} of {due} faults began")
    for fault in begun:
        if not fault.names and fault.target != "network":
            yield Finding("fault", f"the {fault.kind} at {fault.t_s:.2f} s hit no {fault.target}")


def _due_on_acceptance(record: DrillRecord, terms: CheckTerms) -> int:
    accepted = {
        answer.id
        for answer in record.lines(EventAnswer)
        if answer.result == "accepted" and answer.t_s <= terms.duration_s
    }
    return sum(event.faults for event in terms.events if {event.id, offer_id(event.id)} & accepted)
