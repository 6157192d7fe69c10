"""Holds the leader's bounds to the plant's true power, for each server and scope.

Every step of the plant is checked against `high`, as the leader had it just before and just after.
The bounds from readings are checked against the last few seconds, which is what they speak of.
"""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import Floats, Ints, Mask
from wattlease.control.bounds.acknowledged import confirmed
from wattlease.control.bounds.failed_caps import CapRisk
from wattlease.control.bounds.readings import ReadTerms, witnessed
from wattlease.control.scopes import WHOLE_SITE, Scopes
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.leases import Phase
from wattlease.model.site import Site
from wattlease_lab.backends.simulated.shortfalls import Shortfalls
from wattlease_lab.checks.findings import Finding
from wattlease_lab.plant.plant import Plant
from wattlease_lab.scenario.schema import Scenario

SIGMAS = 6.5
"""Of a meter's noise. A sweep takes some 10^8 readings."""
KEPT_STEPS = 90
"""Over 4 s: a reading of a meter or a switch stands for less than that."""
ROUND_STEPS = 5
"""The usual time between two looks. After a longer one, as in a freeze, more steps are needed."""
NEWS_STEPS = 13
"""A report can take 0.6 s to reach the leader, through a second relay."""
WATCHED_STEPS = 625
"""30 s, which is longer than any usual swing. A wrong profile excuses nothing after that."""
FREELY = 0.94
"""Of the top of a job's swing."""


class _Interval(NamedTuple):
    low_w: Floats
    high_w: Floats


class _Look(NamedTuple):
    term: int
    step: int
    high_w: Floats
    """By server: the most at any instant, with the whole risk of each cap that has failed."""
    totals_w: Floats
    """By hall, and then for the site."""
    seen: _Interval
    seen_totals: _Interval
    view: SiteSnapshot


class EnvelopeOracle:
    def __init__(self, scenario: Scenario, site: Site, plant: Plant) -> None:
        physics = scenario.physics
        self._plant, self._names = plant, [server.name for server in site.servers]
        self._error = physics.meter_bias + SIGMAS * physics.meter_noise + 1e-3
        self._bias = physics.meter_bias + 1e-3
        self._shortfalls = Shortfalls(scenario)
        self._wrong_draw = any(each.true_busy_w for each in scenario.workloads)
        self._wrong_swings = [n for n, each in enumerate(scenario.workloads) if each.true_swing]
        self._misdeclared = self._wrong_draw or bool(self._wrong_swings)
        self._draws_w = np.zeros((2 * KEPT_STEPS, scenario.servers))
        self._unreported = np.zeros(self._draws_w.shape, bool)
        self._wanted_w = np.zeros((NEWS_STEPS, scenario.servers))
        """By step. A job that has just ended is still winding down from what it truly wanted."""
        self._copied = np.zeros(scenario.servers, int)
        self._watched_steps = np.zeros(scenario.servers, int)
        self._there_step = np.zeros(scenario.servers, int)
        self._raised_cap_w: Floats = np.zeros(scenario.servers, np.float32)
        """The highest raise that has been sent since the last look, or 0."""
        self._steps = 0
        self._members: tuple[Scopes | None, Floats] = None, np.zeros(0)
        self._look: _Look | None = None
        self.findings: list[Finding] = []
        """The first breach of each kind."""
        self._kinds: set[str] = set()

    def step(self) -> None:
        """A checkpoint is charged to the limit as it is ordered, and to `high` once reported."""
        self._copied = (self._copied + 1) * self._plant.physics.moving
        row = self._steps % len(self._draws_w)
        self._draws_w[row] = self._plant.draws()
        self._unreported[row] = (self._copied > 0) & (self._copied < NEWS_STEPS)
        if self._misdeclared:
            self._wanted_w[self._steps % NEWS_STEPS] = self._plant.wanted_w()
        if self._wrong_draw:
            self._watch(self._wanted_w[self._steps % NEWS_STEPS])
        self._steps += 1

    def _watch(self, wanted_w: Floats) -> None:
        """A job shows what it wants only while it draws that."""
        self._watched_steps[wanted_w != self._wanted_w[(self._steps - 1) % NEWS_STEPS]] = 0
        self._watched_steps += self._plant.capped_draws() >= FREELY * wanted_w

    def granted(self, rise_cap_w: Floats) -> None:
        """The leader has sent orders, with these raises outstanding."""
        if self._look and len(rise_cap_w) == len(self._names):
            self._raised_cap_w = np.maximum(self._raised_cap_w, rise_cap_w)

    def looked(self, term: int, snapshot: SiteSnapshot, t_s: float) -> None:
        if self._steps < KEPT_STEPS or snapshot.inventory.names != self._names:
            return
        if self._look and self._look.term != term:
            self._watched_steps[:] = 0
        unknown_w = self._unknown_w(snapshot) + self._just_ended_w(snapshot)
        unknown_w += self._unreported_w(snapshot) + self._shortfalls.excused_w(snapshot)
        bounds = *self._ahead(snapshot, unknown_w), *self._seen(snapshot, unknown_w)
        before, self._look = self._look, _Look(term, self._steps, *bounds, snapshot)
        self._snapshot, self._t_s = snapshot, t_s
        if before and before.term == term and 0 < self._steps - before.step <= KEPT_STEPS:
            self._check_ahead(before, self._look)
            self._check_seen(before)
        self._raised_cap_w[:] = 0

    def _unknown_w(self, snapshot: SiteSnapshot) -> Floats:
        """A job counts as declared until it has been watched, so a wrong profile is excused."""
        if not self._misdeclared:
            return np.zeros(snapshot.inventory.count)
        wanted_w, draws = self._wanted_w.max(axis=0), snapshot.draws
        unknown_w: Floats = np.maximum(wanted_w - draws.low_w, 0)
        if self._wrong_draw:
            return np.where(self._watched_steps < WATCHED_STEPS, unknown_w, 0.0)
        # Where only a swing is wrong, the excuse is for that job alone, and for the unseen part.
        swings = np.isin(snapshot.allocations.workload, self._wrong_swings)
        cap_w = np.where(self._failing(), np.inf, snapshot.top_cap_w)
        settling = snapshot.changed_at + snapshot.ratings.cap_check_s > snapshot.now
        unknown_w = np.minimum(wanted_w, np.where(settling, np.inf, cap_w)) - draws.high_w
        return np.where(swings, unknown_w.clip(0), 0.0)

    def _ahead(self, snapshot: SiteSnapshot, unknown_w: Floats) -> tuple[Floats, Floats]:
        inventory, draws, envelope = snapshot.inventory, snapshot.draws, snapshot.envelope
        bounds = confirmed(snapshot, snapshot.now)
        terms = bounds.terms
        # Only a controller turns on a server that it keeps off. A verdict does not assume that.
        excused_w = unknown_w + inventory.idle_w * envelope.standing.kept_off
        late_w = terms.outlook.late_w
        working = terms.level_w > draws.rest_w + 1
        swing_w = (draws.high_w - draws.low_w) / 2 * (working & snapshot.has_job)
        high_w = terms.level_w + swing_w + excused_w + late_w
        high_w += sum(x.beyond_w.values * failed for x, failed in self._risked(terms.risks))
        totals_w = inventory.by_scope(excused_w + terms.level_w * self._bias)
        for scope in inventory.scopes.recorded:
            totals_w[scope] += bounds[scope].high_w - envelope.overhead_w * (scope == WHOLE_SITE)
        return high_w, totals_w

    def _unreported_w(self, snapshot: SiteSnapshot) -> Floats:
        """What only the next readings can show, and the leader then covers from other jobs."""
        # A new leader cannot tell that the last one's order is still taking hold.
        unseen = np.zeros(snapshot.inventory.count, bool)
        if snapshot.now - snapshot.envelope.server_table.since < snapshot.ratings.cap_settle_s:
            draws_w = self._draws_w[self._rows_since(self._steps - KEPT_STEPS)]
            unseen = snapshot.responsive & (np.ptp(draws_w, axis=0) > 0)
        # A job may be given a server whose stray load is too light to keep it off.
        strays = list(self._plant.unregistered())
        unseen[strays] |= snapshot.allocations.number[strays] > 0
        return snapshot.inventory.peak_w * unseen

    def _failing(self) -> Mask:
        return self._plant.stuck() | (self._plant.ignored_caps() > 0)

    def _risked(self, risks: Sequence[CapRisk]) -> Iterator[tuple[CapRisk, Mask]]:
        """Each risk, with the servers on which its kind of command has failed."""
        return zip(risks, (self._failing(), self._plant.ignored_throttles() > 0), strict=False)

    def _just_ended_w(self, snapshot: SiteSnapshot) -> Floats:
        """A job may end at the top of a swing, which nothing covers once it is gone."""
        # A frozen job that is at rest has not ended, and is excused nothing.
        launched: Mask = snapshot.has_job & (snapshot.phase == Phase.RUNNING)
        there = ~snapshot.draws.still | launched
        self._there_step[there] = self._steps
        return snapshot.inventory.peak_w * (~there & (self._there_step > self._steps - NEWS_STEPS))

    def _check_ahead(self, before: _Look, after: _Look) -> None:
        steps = self._rows_since(before.step)
        copying_w = self._unreported[steps] * self._snapshot.inventory.checkpoint_w
        draws_w = self._draws_w[steps] - copying_w
        # Neither look has a job that was launched and gone again between the two.
        between_w = self._raised_cap_w * ~(before.view.top_run | after.view.top_run)
        # Nor the moment at which a raise met a throttle that was still biting, and began it anew.
        changes = after.view.envelope.changes
        met_w = changes.was_w * ((changes.rose_at >= before.view.now) & ~before.view.verified)
        high_w = np.max([before.high_w, after.high_w, between_w, met_w], axis=0) * (1 + self._error)
        self._hold("a server's high", draws_w.max(axis=0), high_w)
        totals_w = (draws_w @ self._members_of(self._snapshot.inventory.scopes)).max(axis=0)
        ordered_w = before.totals_w + _raised_between_w(before.view, after.view, self._raised_cap_w)
        self._hold("a scope's high", totals_w, np.maximum(ordered_w, after.totals_w))

    def _members_of(self, scopes: Scopes) -> Floats:
        """A row for each server, and a column for each recorded scope: 1 if it is in it."""
        if self._members[0] is not scopes:
            self._members = scopes, np.array([*map(scopes.within, scopes.recorded)], float).T
        return self._members[1]

    def _seen(self, snapshot: SiteSnapshot, unknown_w: Floats) -> tuple[_Interval, _Interval]:
        """The bounds from readings, widened by the most that the meters can be off."""
        draws, envelope, by_scope = snapshot.draws, snapshot.envelope, snapshot.inventory.by_scope
        read, risks = ReadTerms(snapshot), confirmed(snapshot, snapshot.now).terms.risks
        low_w, high_w = read.low_w(), read.level_w
        noise_w = self._error * high_w
        # A new leader has the last one's word for a switch, until it has had time to read it.
        unread = envelope.server_table.switches.off_at < envelope.server_table.since
        unknown_w = unknown_w + snapshot.inventory.idle_w * (envelope.dark & unread)
        high_w = high_w + noise_w + unknown_w
        high_w += (draws.high_w - draws.low_w) / 2
        high_w += sum(x.extra_w * failed for x, failed in self._risked(risks))
        totals = witnessed(snapshot, snapshot.inventory.scopes.recorded)
        sum_w = np.sqrt(by_scope(noise_w**2)) + self._bias * totals.high_w
        worse_w = self._shortfalls.excused_w(snapshot)
        return (
            _Interval(low_w - noise_w - worse_w, high_w),
            _Interval(
                totals.low_w - sum_w - by_scope(worse_w),
                totals.high_w + sum_w + by_scope(unknown_w),
            ),
        )

    def _check_seen(self, look: _Look) -> None:
        by_scope = self._snapshot.inventory.by_scope
        first = min(self._steps, look.step + ROUND_STEPS) - KEPT_STEPS
        draws_w = self._draws_w[self._rows_since(first)]
        least_w, most_w = draws_w.min(axis=0), draws_w.max(axis=0)
        self._hold("a server's high from readings", least_w, look.seen.high_w)
        self._hold("a server's low from readings", look.seen.low_w, most_w)
        self._hold("a scope's high from readings", by_scope(least_w), look.seen_totals.high_w)
        self._hold("a scope's low from readings", look.seen_totals.low_w, by_scope(most_w))

    def _rows_since(self, step: int) -> Ints:
        return np.arange(step, self._steps) % len(self._draws_w)

    def _hold(self, kind: str, lesser_w: Floats, greater_w: Floats) -> None:
        at = int((lesser_w - greater_w).argmax())
        if lesser_w[at] > greater_w[at] and kind not in self._kinds:
            self._kinds.add(kind)
            site = self._snapshot.inventory.site
            names = [*site.halls, *site.tree.feeds, "the site"]
            names = names if "scope" in kind else self._snapshot.inventory.names
            powers = f"{lesser_w[at]:.0f} W is over {greater_w[at]:.0f} W"
            message = f"{kind} was wrong for {names[at]} at {self._t_s:.2f} s: {powers}"
            self.findings.append(Finding("envelope", message))


def _raised_between_w(before: SiteSnapshot, after: SiteSnapshot, sent_cap_w: Floats) -> Floats:
    """By scope: what the leader's own raises added to its bound between two looks.

    A round looks first and orders afterwards. If it both stops one job and resumes another, the
    stop can be over by the next look, so that neither look has the moment at which both drew.
    Nor does either have a resume that was taken back before the second.
    """
    raised = (after.top_run & ~before.top_run) | (after.top_cap_w > before.top_cap_w)
    taken_back = (sent_cap_w > 0) & ~before.top_run & ~after.top_run
    resumed_w = before.draws.level_w(sent_cap_w, taken_back) * taken_back
    top_w = np.maximum(after.top_w * raised, resumed_w)
    return after.inventory.by_scope(np.maximum(top_w - before.top_w, 0))
