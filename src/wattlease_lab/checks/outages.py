"""When faults kept controllers out of action, as the fault injector's lines show it."""

from collections import Counter
from collections.abc import Iterable, Iterator
from math import inf

from wattlease_lab.record import DrillRecord, FaultLine

CONTROLLER_TARGETS = ("leader", "follower", "controller", "cell")
"""No process plans for a cell alone, so a fault on a cell hits a follower."""

Span = tuple[float, float]
"""From when, until when."""


def controllers_lost(record: DrillRecord, count: int, site: int | None = None) -> Iterator[Span]:
    """While this many of a site's controllers, or more, were dead, frozen or cut off."""
    faults = (fault for fault in record.lines(FaultLine) if fault.site == site)
    return _spans((fault for fault in faults if fault.target in CONTROLLER_TARGETS), count)


def link_cut(record: DrillRecord, site: int) -> Iterator[Span]:
    """While a site was parted from its fleet's controllers."""
    faults = (fault for fault in record.lines(FaultLine) if fault.site == site)
    return _spans((fault for fault in faults if fault.target == "link"), 1)


def _spans(faults: Iterable[FaultLine], count: int) -> Iterator[Span]:
    down, since_s = Counter[str](), None
    for fault in faults:
        (down.update if fault.phase == "begin" else down.subtract)(fault.names)
        if since_s is None and len(+down) >= count:
            since_s = fault.t_s
        elif since_s is not None and len(+down) < count:
            yield since_s, fault.t_s
            since_s = None
    if since_s is not None:
        yield since_s, inf
