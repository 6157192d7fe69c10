"""When jobs may be slowed. With every adapter dead, the prolog's script lends time by this."""

import math
import re
from typing import NamedTuple

from wattlease.adapters.common.ports import HoldSpan
from wattlease.adapters.slurm.ports import YEAR_MIN

NOTED_SPANS = 24
"""Of each kind."""

_NOTES = re.compile(r" ?wattlease-(?:events|armed)=\S*")


class PromisedSpans(NamedTuple):
    events: list[HoldSpan]
    armed: list[HoldSpan]
    """The periods of reserves and standing limits, which may slow a job at any moment."""
    overrun_s: float
    """A job whose limit is this long before a span has gone by then."""

    @property
    def spans(self) -> list[HoldSpan]:
        return self.events + self.armed

    def written_into(self, comment: str) -> str:
        overrun_s = math.ceil(min(self.overrun_s, 60 * YEAR_MIN))
        events = f" wattlease-events={_listed(self.events)}" if self.events else ""
        armed = f" wattlease-armed={_listed(self.armed)},overrun={overrun_s}" if self.armed else ""
        return _NOTES.sub("", comment) + events + armed


def _listed(spans: list[HoldSpan]) -> str:
    merged: list[HoldSpan] = []
    for span in sorted(spans):
        if merged and span.since <= merged[-1].until:
            merged[-1] = HoldSpan(merged[-1].since, max(merged[-1].until, span.until))
        else:
            merged.append(span)
    return ",".join(f"{since:.0f}-{until:.0f}" for since, until in merged[:NOTED_SPANS])
