"""A firm drop, and what limits it. The table is worked out only when it is asked for."""

from collections.abc import Iterable
from operator import attrgetter, itemgetter
from typing import NamedTuple

from wattlease.control.power import hindrances
from wattlease.control.power.floors import Floor
from wattlease.control.power.remedies import led_by
from wattlease.model import views
from wattlease.model.offer_limits import ENDED, SLACK, Hindered, Hindrance, closed, ranked

LOW_BASELINE = 0.9
"""A floor under this share of its jobs' full draw would leave a drop, if they drew that."""
LEAST_WORK = 0.01
"""Of the load. Meters' errors alone take about so much, however well jobs can be slowed."""


class FirmOffer(NamedTuple):
    drop_w: float
    limited_by: str
    floor: Floor | None = None
    """None if nothing can be promised, whatever the servers could give."""
    kept: tuple[Hindered, ...] = ()
    """What is taken off the load above the floor."""
    load_w: float = 0.0

    @classmethod
    def above(
        cls, floor: Floor, load_w: float, drop_w: float, why: str, *kept: Hindered
    ) -> "FirmOffer":
        return cls(max(drop_w, 0.0), why, floor, kept, load_w)

    def less(self, hindrance: Hindrance, part_w: float, why: str) -> "FirmOffer":
        kept = *self.kept, (hindrance, part_w)
        return self._replace(drop_w=max(self.drop_w - part_w, 0.0), limited_by=why, kept=kept)

    def in_doubt(self, unproved_w: float, why: str | None) -> "FirmOffer":
        """So much of the baseline has been left out of its load, though it may be there."""
        if why is None:
            return self
        kept, load_w = (*self.kept, (hindrances.UNREAD, unproved_w)), self.load_w + unproved_w
        return self._replace(limited_by=f"{self.limited_by}; {why}", kept=kept, load_w=load_w)

    def down_to(self, drop_w: float, hindrance: Hindrance, why: str) -> "FirmOffer":
        return self.less(hindrance, self.drop_w - drop_w, why)._replace(drop_w=drop_w)

    def view(self, deadline_s: float, baseline_w: float) -> views.Firm:
        if self.floor is None:
            parts = [closed(self.limited_by, baseline_w)]
        else:
            parts = [*self.floor.parts, *self.kept, (ENDED, baseline_w - self.load_w)]
        limits = ranked(parts, baseline_w)
        return views.Firm(deadline_s, self.drop_w / 1e6, self.explained, limits=limits)

    @property
    def explained(self) -> str:
        """`limited_by`, which for an offer of 0 is led by its chief cause."""
        if (chief := self.chief_cause) is None:
            return self.limited_by
        return led_by(chief.remedy, f"the chief cause is {chief.what}", self.limited_by)

    @property
    def chief_cause(self) -> Hindrance | None:
        """Of an offer of 0. Idle power is often the largest part, but no drop comes from that."""
        if self.drop_w or (floor := self.floor) is None:
            return None
        slack = SLACK, dict(self.kept).get(SLACK, 0.0)
        taken = [part for part in self.kept if part != slack and part[1] >= 1]
        if taken and floor.power_w + slack[1] < self.load_w:
            return max(taken, key=itemgetter(1))[0]
        if self.load_w <= floor.power_w < LOW_BASELINE * floor.unheld_w:
            return hindrances.LOW_BASELINE
        parts_w = dict([*floor.parts, slack])
        if hindrances.NO_JOBS in parts_w:
            return hindrances.NO_JOBS
        work_w = self.load_w - parts_w.pop(hindrances.IDLE) - parts_w.pop(hindrances.REST_OF_SITE)
        if work_w <= slack[1] + LEAST_WORK * self.load_w:
            return hindrances.LIGHT_JOBS
        return max(parts_w, key=parts_w.__getitem__)


def least_offer(offers: Iterable[FirmOffer]) -> FirmOffer:
    return min(offers, key=attrgetter("drop_w"))
