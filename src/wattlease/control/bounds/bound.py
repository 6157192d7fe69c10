"""`bound`: the one function that turns servers' terms into bounds on a scope's power.

| question                | orders         | budget  |
| ----------------------- | -------------- | ------- |
| What can be promised?   | `Deepest`      | WHOLE   |
| Is enough ordered?      | `Proposed`     | UNSPENT |
| Is it confirmed?        | `ACKNOWLEDGED` | AS_SEEN |
| What happened?          | `AS_READ`      | AS_SEEN |
"""

from enum import Enum, auto
from math import sqrt
from typing import Generic, Protocol, TypeVar

from wattlease.control.arrays import Floats
from wattlease.control.bounds.allowances import METER_SIGMAS, swing_margin_w, swing_margins_w
from wattlease.control.bounds.cover import cover_w, halls_at_risk, unspent, whole_cover_w
from wattlease.control.bounds.failed_caps import RiskSums, deviations_w
from wattlease.control.bounds.sums import ScopeSums
from wattlease.control.bounds.terms import ServerTerms
from wattlease.control.frozen import derived
from wattlease.control.scopes import WHOLE_SITE
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.timing import LeaseTime

ItsTerms = TypeVar("ItsTerms", bound=ServerTerms, covariant=True)


class OrderSet(Protocol[ItsTerms]):
    def terms(self, view: SiteSnapshot, at: LeaseTime) -> ItsTerms: ...


class FaultBudget(Enum):
    """The faults that a bound covers, beyond those that the view already shows."""

    AS_SEEN = auto()
    """No further server is cut off."""
    UNSPENT = auto()
    """The worst servers are cut off, until with the silent ones they spend the budget."""
    WHOLE = auto()
    """For a promise. The silent ones may come back, and the worst be cut off instead.

    Failed caps are covered in whole servers, since past a floor nothing can make up for one more.
    """


def bound(
    view: SiteSnapshot,
    orders: OrderSet[ItsTerms],
    at: LeaseTime,
    budget: FaultBudget = FaultBudget.AS_SEEN,
) -> "SiteBounds[ItsTerms]":
    """Every scope's power at `at` under these orders: `bound(...)[scope].high_w`, for example."""
    return SiteBounds(orders.terms(view, at), budget)


class SiteBounds(Generic[ItsTerms]):
    """It holds the sums that its scopes share. Each is worked out when it is first needed."""

    def __init__(self, terms: ItsTerms, budget: FaultBudget) -> None:
        self.terms, self.budget, self.scopes = terms, budget, terms.view.inventory.scopes
        self.levels_w = terms.levels_w()

    def __getitem__(self, scope: int) -> "Bound":
        return Bound(self, scope)

    @derived
    def lows_w(self) -> ScopeSums:
        return ScopeSums(self.scopes, self.terms.low_w())

    @derived
    def likely_w(self) -> ScopeSums:
        return ScopeSums(self.scopes, self.terms.likely_w())

    @derived
    def late_w(self) -> ScopeSums | None:
        return None if (late_w := self.terms.late_w()) is None else ScopeSums(self.scopes, late_w)

    @derived
    def meter_variances(self) -> list[ScopeSums]:
        return [ScopeSums(self.scopes, each) for each in self.terms.meter_variances()]

    @derived
    def swing_w(self) -> Floats:
        return self.terms.swing_w()

    @derived
    def swings_w(self) -> list[float]:
        """The cover for swings: in each hall, and then on the site."""
        return swing_margins_w(self.swing_w, self.terms.view.units).tolist()


class Bound:
    """One scope's power: `low_w`, `likely_w` and `high_w`, and the parts that make them up."""

    def __init__(self, site: SiteBounds[ServerTerms], scope: int) -> None:
        self._site, self._terms, self._scope = site, site.terms, scope

    @property
    def low_w(self) -> float:
        noise_w = METER_SIGMAS * sqrt(self._site.meter_variances[0][self._scope])
        return max(self._site.lows_w[self._scope] - noise_w, 0.0)

    @property
    def likely_w(self) -> float:
        """The servers' own, like `low_w`. Only `high_w` may have the rest of a metered site."""
        return self._site.likely_w[self._scope]

    @property
    def high_w(self) -> float:
        """The most at any instant."""
        return self.mean_w + self.meters_w + self.swings_w + self.late_w

    @property
    def mean_w(self) -> float:
        """The most that its mean over swings can be, if the meters are right."""
        return self.levels_w + self.offset_w + self.cut_off_w + self.failed_caps_w

    @property
    def levels_w(self) -> float:
        return self._site.levels_w[self._scope]

    @property
    def offset_w(self) -> float:
        return self._terms.offset_w(self._scope)

    @derived
    def cut_off_w(self) -> float:
        return self._cover_w()

    @property
    def stated_budget_w(self) -> float:
        """The part of a floor's `cut_off_w` that a site with the usual budget would not need."""
        inventory = self._terms.view.inventory
        is_larger = inventory.site.most_cut_off > inventory.few
        return self.cut_off_w - self._cover_w(usual=True) if is_larger else 0.0

    @derived
    def failed_caps_w(self) -> float:
        sudden_w = self._terms.sudden_failure_w(self._scope)
        if sudden_w is None and self._site.budget is not FaultBudget.WHOLE:
            return self.retried_caps_w
        whole_w = RiskSums.of(self._terms.risks, self._scope).whole_failures_w
        return max(self.retried_caps_w, whole_w, sudden_w or 0.0)

    @derived
    def retried_caps_w(self) -> float:
        """The part of `failed_caps_w` that is needed even with time to make up for a failure."""
        return deviations_w(self._terms.risks, self._scope)

    @property
    def meters_w(self) -> float:
        return METER_SIGMAS * sqrt(self._site.meter_variances[1][self._scope])

    @derived
    def swings_w(self) -> float:
        site, scope, units = self._site, self._scope, self._terms.units
        if units is self._terms.view.units and scope < site.scopes.halls:
            return site.swings_w[scope]
        return swing_margin_w(units.sum(site.swing_w * site.scopes.within(scope)))

    @property
    def late_w(self) -> float:
        return 0.0 if self._site.late_w is None else self._site.late_w[self._scope]

    def _cover_w(self, usual: bool = False) -> float:
        view, budget, losses = self._terms.view, self._site.budget, self._terms.losses
        if losses is None or budget is FaultBudget.AS_SEEN:
            return 0.0
        each_w = losses.mean_w
        if self._scope != WHOLE_SITE:
            each_w = each_w * self._site.scopes.within(self._scope)
        if budget is FaultBudget.UNSPENT:
            return cover_w(each_w, unspent(view), halls_at_risk(view))
        # However small the site, one server that is off may be turned on by hand.
        boot_w = 0.0 if losses.off is None else float(each_w[losses.off].max(initial=0))
        worst_w = cover_w(each_w, view.inventory.few) if usual else whole_cover_w(each_w, view)
        return max(float(each_w[view.silent].sum()), worst_w, boot_w)
