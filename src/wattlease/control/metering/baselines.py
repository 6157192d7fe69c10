"""The baseline that an answer states, and the load that has gone since it was read."""

from dataclasses import dataclass
from math import sqrt
from typing import NamedTuple

from wattlease.control.arrays import NEVER
from wattlease.control.limits import BASELINE_S
from wattlease.control.load.keeper import LoadKeeper
from wattlease.control.metering.doubts import explained_w, server_doubts_w
from wattlease.control.metering.free_spans import FreeMean
from wattlease.control.metering.history import History
from wattlease.control.metering.unrecorded import unrecorded_baseline_w
from wattlease.control.power.commitments import Commitments
from wattlease.control.power.floor_cache import most_w
from wattlease.control.ramp_limit import has_minute_limit
from wattlease.control.scopes import WHOLE_SITE
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.ledger.records import EventRecord
from wattlease.model.baselines import EXACT, BaselineDoubt
from wattlease.model.seconds import UNWATCHED_S

FRESH_S = BASELINE_S + 2.0
"""A baseline that reaches further back than this has an event in it."""
STEADY = 0.003
"""Load that moves a baseline by less than this share leaves it within the 0.5% that is promised."""
NOISE_READINGS = 1.5
"""The table wanders by less than this many times the noise of one reading of all its meters."""


class Unproved(NamedTuple):
    """The part of a baseline that no drop may count on."""

    power_w: float = 0.0
    why: str | None = None


@dataclass(frozen=True)
class Baselines:
    """Questions about a scope, just before a calendar time. None of them changes anything."""

    history: History
    loads: LoadKeeper
    commitments: Commitments

    def power_w(self, snapshot: SiteSnapshot, scope: int, before_s: float = NEVER) -> float:
        """Its likeliest baseline. `doubt` says how far that can be trusted.

        With no free second on record, its load or its power stands in, and all of it is in doubt.
        """
        if not snapshot.inventory.scopes.is_recorded(scope):
            return unrecorded_baseline_w(
                snapshot, scope, self.loads, self.history.held, self.commitments.ratings
            )
        if mean := self.history.free[scope].mean(before_s):
            return mean.power_w
        beyond_w = snapshot.overhead_w * (scope == WHOLE_SITE)
        begun = [x for x in self.commitments.near if x.scope == scope and x.start <= snapshot.now]
        if not (begun or self.history.held.any()):
            return snapshot.inventory.total(snapshot.estimate_w, scope) + beyond_w
        load_w = self._servers_load_w(snapshot, scope) + beyond_w
        return min(load_w, begun[0].baseline_w) if begun else load_w

    def doubt(self, snapshot: SiteSnapshot, scope: int, before_s: float = NEVER) -> BaselineDoubt:
        """In a second that nobody recorded, its servers may have drawn anything."""
        inventory, guessed, blur_w = snapshot.inventory, 0.0, 0.0
        if not inventory.scopes.is_recorded(scope):
            under_w, over_w = (inventory.total(x, scope) for x in server_doubts_w(snapshot))
        else:
            mean = (spans := self.history.free[scope]).mean(before_s)
            under_w, over_w = (mean.under_w, mean.over_w) if mean else (0.0, 0.0)
            if mean:
                blur_w = spans.lag_doubt_w(before_s)
                blur_w *= blur_w > STEADY * mean.power_w
            # A new leader can answer before its first reading, which would show a gap until then.
            unread_s = min(before_s, snapshot.calendar_s) - self.history.last_s - UNWATCHED_S
            unread_s = max(unread_s, 0.0) if self.history.is_free[scope] else 0.0
            guessed = min((spans.unrecorded_s(before_s) + unread_s) / BASELINE_S, 1.0)
        guessed_w = guessed and guessed * self.power_w(snapshot, scope, before_s)
        over_w += guessed and max(guessed * most_w(snapshot, scope) - guessed_w, 0.0)
        # Load that moves is no fault, so it widens the range and refuses nothing.
        under_w, over_w = under_w + guessed_w + blur_w, over_w + blur_w
        figures_w = under_w, over_w, explained_w(snapshot, scope) + blur_w, guessed_w
        return BaselineDoubt(*map(float, figures_w))

    def range_w(
        self, snapshot: SiteSnapshot, scope: int, baseline_w: float, before_s: float = NEVER
    ) -> tuple[float, float] | None:
        return self.doubt(snapshot, scope, before_s).range_w(baseline_w)

    def unproved(
        self, snapshot: SiteSnapshot, scope: int, baseline_w: float, before_s: float = NEVER
    ) -> Unproved:
        """With too much in doubt, a drop counts from the low end of the range.

        The site then most likely falls by more than was asked, which no minute's ramp allows.
        """
        doubt = self.doubt(snapshot, scope, before_s)
        if (why := doubt.objection(baseline_w)) is None:
            return Unproved()
        whole = has_minute_limit(snapshot.inventory.site)
        return Unproved(baseline_w if whole else doubt.under_w, why)

    def unproved_of(self, snapshot: SiteSnapshot, event: EventRecord) -> Unproved:
        """A limit needs no baseline, and an amendment has the one that was accepted."""
        if event.revision or not event.request.drop_mw or event.baseline_range_w is None:
            return Unproved()
        scope = snapshot.inventory.scope_of(event.request)
        return self.unproved(snapshot, scope, event.baseline_w, event.start.timestamp())

    def fallen_w(self, snapshot: SiteSnapshot, scope: int, at_s: float) -> float:
        """The load that has gone since its baseline was read, if an event lies in between."""
        if not snapshot.inventory.scopes.is_recorded(scope):
            return 0.0
        mean = self.history.free[scope].mean(at_s)
        if mean is None or not self.predates_a_hold(scope, at_s):
            return 0.0
        return self._fall_w(snapshot, scope, mean)

    def predates_a_hold(self, scope: int, at_s: float) -> bool:
        """Whether the scope has been held down since the first second of its baseline."""
        spans = self.history.free[scope]
        if not (periods := spans.periods(at_s)):
            return False
        held_since = not self.history.is_free[scope] and spans.last_s < at_s
        return held_since or periods[0].since.timestamp() <= at_s - FRESH_S

    def load_w(self, snapshot: SiteSnapshot, scope: int) -> float:
        """Its baseline, less the load that has gone since, however lately."""
        if (mean := self._last_mean(snapshot, scope)) is None:
            return self.power_w(snapshot, scope)
        return mean.power_w - self._fall_w(snapshot, scope, mean)

    def start_load_w(self, snapshot: SiteSnapshot, scope: int) -> float:
        """The same, or more if load has come since. No promise counts on that, but a report may."""
        mean = self._last_mean(snapshot, scope)
        risen_w = self._servers_load_w(snapshot, scope) - mean.load_w if mean else 0.0
        if mean and risen_w > self._noise_w(snapshot, scope, mean):
            return mean.power_w + risen_w
        return self.load_w(snapshot, scope)

    def unheld_w(self, snapshot: SiteSnapshot, scope: int = WHOLE_SITE) -> float:
        """What its present jobs would draw under no limit, by the table of loads."""
        return self._servers_load_w(snapshot, scope) + snapshot.overhead_w * (scope == WHOLE_SITE)

    def _last_mean(self, snapshot: SiteSnapshot, scope: int) -> FreeMean | None:
        is_recorded = snapshot.inventory.scopes.is_recorded(scope)
        return self.history.free[scope].mean() if is_recorded else None

    def _servers_load_w(self, snapshot: SiteSnapshot, scope: int) -> float:
        if not snapshot.inventory.scopes.is_recorded(scope):
            return self.power_w(snapshot, scope)
        return float(self.loads.by_scope_w(snapshot, self.history.held)[scope])

    def _fall_w(self, snapshot: SiteSnapshot, scope: int, mean: FreeMean) -> float:
        """Only what was both in the table and on the meter can have gone.

        The meter also had checkpoints and the tops of swings. Those come again, except for the
        share of them that belonged to the load that has gone. The table also had what lapsed
        leases kept from their jobs, which no drop from this baseline counts on.
        """
        was_w = min(mean.power_w, mean.load_w)
        overhead_w = self.history.meter.likely_overhead_w * (scope == WHOLE_SITE)
        if mean.load_w == NEVER:  # No leader kept a table for some of those seconds.
            was_w -= overhead_w
        fall_w = was_w - self._servers_load_w(snapshot, scope)
        if fall_w <= self._noise_w(snapshot, scope, mean):
            return 0.0
        if (beyond_w := mean.power_w - overhead_w - was_w) > 0:
            jobs_w = was_w - snapshot.inventory.total(snapshot.inventory.idle_w, scope)
            fall_w += beyond_w * fall_w / max(jobs_w, fall_w)
        return fall_w

    def _noise_w(self, snapshot: SiteSnapshot, scope: int, mean: FreeMean) -> float:
        share = snapshot.ratings.meter_noise / sqrt(snapshot.inventory.sizes[scope])
        return max(NOISE_READINGS * share, EXACT) * mean.power_w
