"""The orders that servers have acknowledged. A bound under them needs nothing more to go right."""

from weakref import WeakKeyDictionary

import numpy as np

from wattlease.control.arrays import Floats
from wattlease.control.bounds.bound import SiteBounds, bound
from wattlease.control.bounds.outlook import Outlook
from wattlease.control.bounds.sums import ScopeSums
from wattlease.control.bounds.terms import ServerTerms
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.timing import LeaseTime


class AcknowledgedTerms(ServerTerms):
    def __init__(self, view: SiteSnapshot, outlook: Outlook, at: LeaseTime) -> None:
        self.view, self.outlook, self._is_now = view, outlook, at <= view.now
        self._levels_w, self.risks = outlook.at(at)
        self.level_w, self.risk = self._levels_w.values, self.risks[0]

    def levels_w(self) -> ScopeSums:
        return self._levels_w

    def swing_w(self) -> Floats:
        """A cap that may have failed narrows no swing, so this goes by the last proved one."""
        view = self.view
        cap_w = np.maximum(view.envelope.changes.proved_cap_w, view.top_cap_w)
        return np.maximum(
            view.draws.swing_w(view.top_cap_w, view.top_run, cap_w), self.outlook.swing_w
        )

    def late_w(self) -> Floats | None:
        return self.outlook.late_w if self._is_now else None

    def sudden_failure_w(self, scope: int) -> float | None:
        return self.outlook.sudden_failure_w(scope) if self._is_now else None


class _Acknowledged:
    def __init__(self) -> None:
        self._outlooks: WeakKeyDictionary[SiteSnapshot, Outlook] = WeakKeyDictionary()
        """A round asks about one view many times."""

    def terms(self, view: SiteSnapshot, at: LeaseTime) -> AcknowledgedTerms:
        if (outlook := self._outlooks.get(view)) is None:
            outlook = self._outlooks[view] = Outlook(view.envelope)
        return AcknowledgedTerms(view, outlook, at)


ACKNOWLEDGED = _Acknowledged()


def confirmed(view: SiteSnapshot, at: LeaseTime) -> SiteBounds[AcknowledgedTerms]:
    """Short for the commonest call."""
    return bound(view, ACKNOWLEDGED, at)
