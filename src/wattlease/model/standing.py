"""The terms of a standing limit: the site is admitted once, and then obeys each limit sent."""

from typing import Annotated

from msgspec import UNSET, Meta, Struct, UnsetType

from wattlease.model.jobs import Name
from wattlease.model.reserves import Zoned
from wattlease.model.tree import check_one_scope, leave_out_unused

MAX_BOOKED = 200
"""Standing limits that have yet to end."""
CHECK_IN_S = 5.0
ADAPTER_SILENT_S = 4 * CHECK_IN_S
"""An adapter checks in this often, and counts as silent once it has missed three in a row."""
MAX_AT_ONCE = 16
"""Each one that stands adds an entry to the log every few seconds, and keeps a report."""
MAX_PLANNED = 1001
"""In one plan: 500 limits, each with a gap on either side."""
MEAN_S = 30
"""In no span this long may the mean power be over the mean of what was owed."""

LimitMegawatts = Annotated[float, Meta(ge=0, le=1e5)]
LimitNumber = Annotated[int, Meta(ge=0, lt=2**53)]
"""Any JSON reader holds these exactly. A Unix time in microseconds fits."""


class PlannedLimit(Struct, frozen=True, forbid_unknown_fields=True, gc=False):
    """A limit that has been ordered for later. It lasts until the next one's start."""

    start: Zoned
    limit_mw: LimitMegawatts | None
    ordered_at: Zoned
    """It is due at its start, or one deadline after this if that is later."""


class StandingLimitRequest(Struct, frozen=True, forbid_unknown_fields=True):
    """From `start` to `end`, obey any limit at or above `floor_mw` within `deadline_s`."""

    id: Name
    floor_mw: Annotated[float, Meta(gt=0, le=1e5)]
    deadline_s: Annotated[float, Meta(gt=0, le=86_400)]
    start: Zoned | None = None
    """When the leader receives the request, if left out."""
    end: Zoned | None = None
    """If left out, it stands until it is cancelled."""
    hall: Name | None = None
    default_mw: LimitMegawatts | None = None
    """The limit that takes over once no new one has come for `silence_s`. Without a default, the
    last limit stands."""
    silence_s: Annotated[float, Meta(ge=1, le=31 * 86_400)] | None = None
    rack: Name | UnsetType | None = UNSET
    scope: Name | UnsetType | None = UNSET
    """A feed, hall, row or rack, by its name. A rack needs `hall` too if its name is not unique."""

    def __post_init__(self) -> None:
        check_one_scope(self)
        leave_out_unused(self, "rack", "scope")
        if self.start and self.end and self.end <= self.start:
            raise ValueError("end must be after start")
        if (self.default_mw is None) != (self.silence_s is None):
            raise ValueError("give both default_mw and silence_s, or neither")
        if self.default_mw is not None and self.default_mw < self.floor_mw:
            raise ValueError("default_mw must not be under floor_mw")
