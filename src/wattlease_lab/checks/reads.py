"""Status reads: none misses an event that a client already knew of, or invents one."""

from collections.abc import Iterator
from math import inf

from wattlease_lab.checks.findings import CheckTerms, Finding
from wattlease_lab.record import DrillRecord, EventAnswer, EventSent, StatusRead


def check(record: DrillRecord, terms: CheckTerms | None = None) -> Iterator[Finding]:
    # A fleet's status need not show the events that went to one site's own controllers.
    local = {sent.id for sent in record.lines(EventSent) if sent.site is not None}
    known_s = {name: t_s for name, t_s in _first_known_s(record).items() if name not in local}
    possible_s = {sent.id: sent.t_s for sent in record.lines(EventSent)}
    possible_s |= {line.id: inf for line in record.lines(EventAnswer) if line.result == "refused"}
    for read in record.lines(StatusRead):
        shown = set(read.event_ids)
        for name, since_s in known_s.items():
            if since_s < read.sent_s and name not in shown:
                yield Finding(
                    "reads",
                    f"a status read sent at {read.sent_s:.3f} s lacks {name}, "
                    f"which was known to be accepted at {since_s:.3f} s",
                )
        for name in read.event_ids:
            if possible_s.get(name, inf) > read.t_s:
                yield Finding(
                    "reads",
                    f"a status read at {read.t_s:.3f} s shows {name} as accepted, "
                    "but it was refused or not yet sent",
                )


def _first_known_s(record: DrillRecord) -> dict[str, float]:
    """When any client first learned of each acceptance, from its answer or from a read."""
    known_s: dict[str, float] = {}
    for line in record.history:
        if isinstance(line, EventAnswer) and line.result == "accepted":
            known_s.setdefault(line.id, line.t_s)
        elif isinstance(line, StatusRead):
            for name in line.event_ids:
                known_s.setdefault(name, line.t_s)
    return known_s
