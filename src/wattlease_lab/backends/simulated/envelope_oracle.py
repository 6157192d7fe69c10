"""Holds the leader's envelope to the plant's true power, for each server and scope.

Every step of the plant is checked against `high`, as the leader had it just before and just after.
The bounds from readings are checked against the last few seconds, which is what they speak of.
Hardware that is worse than rated may be late by as much as it is worse, and has a promise's slack.
"""

from collections import deque
from math import ceil
from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import Floats, Mask
from wattlease.control.fleet.inventory import WHOLE_SITE
from wattlease.control.fleet.narrowing import Bounds, Narrowed
from wattlease.control.fleet.snapshot import FleetSnapshot
from wattlease.model.site import TARGET_SLACK, Site
from wattlease.model.slices import SLOT_S
from wattlease_lab.backends.simulated.envelope_excuses import Excuses
from wattlease_lab.checks.findings import Finding
from wattlease_lab.plant.plant import Plant
from wattlease_lab.scenario.schema import Scenario

SIGMAS = 6.5
"""Of a meter's noise. A sweep takes some 10^8 readings."""
KEPT_STEPS = 90
"""Over 4 s: a reading of a meter or a switch stands for less than that."""


class _Look(NamedTuple):
    term: int
    step: int
    high_w: Floats
    """By server: the most at any instant, with the whole risk of each cap that has failed."""
    totals_w: Floats
    """By hall, and then for the site."""
    level_w: Floats
    seen: Bounds
    seen_totals: Bounds
    lately: Bounds
    """The least and the most that each server truly drew in the steps before."""


class EnvelopeOracle:
    def __init__(self, scenario: Scenario, site: Site, plant: Plant, step_s: float) -> None:
        physics = scenario.physics
        self._plant, self._names = plant, [server.name for server in site.servers]
        self._error = physics.meter_bias + SIGMAS * physics.meter_noise + 1e-3
        self._bias = physics.meter_bias + 1e-3
        self._late_steps = ceil(_late_s(scenario) / step_s)
        self._slack = 0.0 if _is_rated(scenario) else TARGET_SLACK
        self._tail_share = physics.true_tail_share
        self._excuses = Excuses(scenario, site, plant, step_s)
        self._draws_w, self._metered_w = np.zeros((2, KEPT_STEPS, scenario.servers))
        self._steps = 0
        self._looks: deque[_Look] = deque()
        self.findings: list[Finding] = []
        """The first breach of each kind."""
        self._kinds: set[str] = set()

    def step(self) -> None:
        """No order reaches the fans, which are late in a fall. In a rise they are late too."""
        self._metered_w[self._steps % KEPT_STEPS] = draws_w = self._plant.draws()
        self._draws_w[self._steps % KEPT_STEPS] = np.minimum(self._plant.capped_draws(), draws_w)
        self._excuses.step()
        self._steps += 1

    def looked(self, term: int, snapshot: FleetSnapshot, t_s: float) -> None:
        if snapshot.inventory.names != self._names:
            return
        self._snapshot, self._t_s = snapshot, t_s
        excused_w, narrowed = self._excuses.allowed_w(term, snapshot), Narrowed(snapshot)
        bounds = *self._ahead(narrowed, excused_w), *self._seen(narrowed, excused_w)
        lately = Bounds(self._metered_w.min(axis=0), self._metered_w.max(axis=0))
        looks = self._looks
        before = looks[-1] if looks else None
        looks.append(after := _Look(term, self._steps, *bounds, lately))
        while before and looks[1].step <= before.step - self._late_steps and looks[0] is not before:
            looks.popleft()
        in_turn = before and before.term == term and 0 < after.step - before.step <= KEPT_STEPS
        if before and in_turn and before.step >= KEPT_STEPS:
            self._check_ahead(before.step, after.step)
            self._check_seen(before, after)

    def _ahead(self, narrowed: Narrowed, excused_w: Floats) -> tuple[Floats, Floats, Floats]:
        snapshot = self._snapshot
        inventory, draws, envelope = snapshot.inventory, snapshot.draws, snapshot.envelope
        outlook = envelope.high(snapshot.now)
        # Only a controller turns on a server that it keeps off. A verdict does not assume that.
        booted = envelope.standing.kept_off & ~self._plant.physics.off
        excused_w = excused_w + inventory.idle_w * booted
        working = outlook.level_w > draws.rest_w + 1
        swing_w = (draws.high_w - draws.low_w) / 2 * (working & snapshot.has_job)
        high_w = outlook.level_w + swing_w + envelope.late_w
        risks = outlook.risks.among(self._failing())
        high_w[risks.servers] += risks.extra_w - risks.expected_w
        high_w = np.where(draws.sliced, np.maximum(high_w, draws.high_w), high_w) + excused_w
        # What jobs are not drawing is lent out, since the slack over a target covers it.
        lent_w = np.maximum(-envelope.error_w, 0)
        totals_w = inventory.by_scope(excused_w + outlook.level_w * self._bias)
        totals_w += np.append(lent_w, lent_w.sum())
        totals_w += [narrowed.ordered_w(x) + _jitter_w(snapshot, narrowed, x) for x in self._scopes]
        high_w = high_w * (1 + self._error) + self._slack * inventory.peak_w
        return high_w, totals_w * (1 + self._slack), outlook.level_w

    @property
    def _scopes(self) -> list[int]:
        return [*range(self._snapshot.inventory.halls), WHOLE_SITE]

    def _failing(self) -> Mask:
        return self._plant.stuck() | (self._plant.ignored_caps() > 0)

    def _check_ahead(self, since: int, until: int) -> None:
        draws_w, looks = self._draws_w[np.arange(since, until) % KEPT_STEPS], self._looks
        high_w = np.max([look.high_w for look in looks], axis=0)
        self._hold("a server's high", draws_w.max(axis=0), high_w)
        totals_w = np.max([self._snapshot.inventory.by_scope(each_w) for each_w in draws_w], axis=0)
        most_w = np.max([self._between_w(look, looks[-1]) for look in looks], axis=0)
        self._hold("a scope's high", totals_w, most_w)

    def _between_w(self, before: _Look, after: _Look) -> Floats:
        """One server may be let up before another has fallen, and both show in one look."""
        rise_w = after.level_w - before.level_w
        rises_w, falls_w = (self._snapshot.inventory.by_scope(x.clip(0)) for x in (rise_w, -rise_w))
        return before.totals_w + np.minimum(rises_w, falls_w)

    def _seen(self, narrowed: Narrowed, excused_w: Floats) -> tuple[Bounds, Bounds]:
        """The bounds from readings, widened by the most that the meters can be off."""
        snapshot = self._snapshot
        draws, envelope, inventory = snapshot.draws, snapshot.envelope, snapshot.inventory
        risks = envelope.high(snapshot.now).risks.among(self._failing())
        (low_w, high_w), slicing = narrowed.servers, draws.sliced & ~snapshot.running
        noise_w = self._error * np.where(slicing, draws.high_w, high_w)
        # A new leader has the last one's word for a switch, until it has had time to read it.
        unread = envelope.fleet.switches.off_at < envelope.fleet.since
        excused_w = excused_w + inventory.idle_w * (envelope.dark & unread)
        # A server that has not been read is placed by its orders, which its fans follow late.
        fans_w = self._tail_share * inventory.peak_w * ~narrowed.read
        # One reading of a sliced server says little of its mean: only the sum of many does.
        high_w = np.where(slicing, draws.high_w, high_w) + noise_w + excused_w + fans_w
        high_w += (draws.high_w - draws.low_w) / 2 + self._slack * inventory.peak_w
        high_w[risks.servers] += risks.extra_w
        totals = narrowed.totals(self._scopes)
        sum_w = np.sqrt(inventory.by_scope(noise_w**2))
        sum_w += (self._bias + self._slack) * totals.high_w + inventory.by_scope(fans_w)
        return (
            Bounds((low_w - noise_w - fans_w) * ~slicing, high_w),
            Bounds(totals.low_w - sum_w, totals.high_w + sum_w + inventory.by_scope(excused_w)),
        )

    def _check_seen(self, look: _Look, after: _Look) -> None:
        by_scope = self._snapshot.inventory.by_scope
        least_w = np.minimum(look.lately.low_w, after.lately.low_w)
        most_w = np.maximum(look.lately.high_w, after.lately.high_w)
        high_w = np.max([each.seen.high_w for each in self._looks][:-1], axis=0)
        totals_w = np.max([each.seen_totals.high_w for each in self._looks][:-1], axis=0)
        self._hold("a server's high from readings", least_w, high_w)
        self._hold("a server's low from readings", look.seen.low_w, most_w)
        self._hold("a scope's high from readings", by_scope(least_w), totals_w)
        self._hold("a scope's low from readings", look.seen_totals.low_w, by_scope(most_w))

    def _hold(self, kind: str, lesser_w: Floats, greater_w: Floats) -> None:
        at = int(np.argmax(lesser_w - greater_w))
        if lesser_w[at] > greater_w[at] and kind not in self._kinds:
            self._kinds.add(kind)
            site = self._snapshot.inventory.site
            names = [*site.halls, "the site"] if "scope" in kind else self._snapshot.inventory.names
            powers = f"{lesser_w[at]:.0f} W is over {greater_w[at]:.0f} W"
            message = f"{kind} was wrong for {names[at]} at {self._t_s:.2f} s: {powers}"
            self.findings.append(Finding("envelope", message))


def _jitter_w(snapshot: FleetSnapshot, narrowed: Narrowed, scope: int) -> float:
    """A slice's edge may be off by its server's clock error, or lie between two slots."""
    if (pulses := narrowed.pulses) is None:
        return 0.0
    error_s = snapshot.ratings.clock_error_s + SLOT_S / 4
    steps_w = pulses.height_w * error_s / np.maximum(pulses.edge_s, error_s)
    waves_w = pulses.each_w()
    # Only edges that are under way at the same time add up.
    edging = np.abs(np.roll(waves_w, 1, axis=1) - np.roll(waves_w, -1, axis=1)) > 1
    return float(np.sqrt(((steps_w * snapshot.jobs_within(scope)) ** 2 @ edging).max()))


def _late_s(scenario: Scenario) -> float:
    """The most by which a fall can come later than its rating says."""
    physics = scenario.physics
    cap_s = (physics.true_cap_settle_s or 0.0) - physics.cap_settle_s
    pause_s = max((physics.true_pause_settle_s or 0.0) - physics.pause_settle_s, 0.0)
    return max(cap_s, pause_s + max((each.true_queue_s for each in scenario.workloads), default=0))


def _is_rated(scenario: Scenario) -> bool:
    physics = scenario.physics
    worse = (name for name in physics.__struct_fields__ if name.startswith("true_"))
    return not (
        any(getattr(physics, name) for name in worse if name != "true_tail_s")
        or any(each.true_paused_w for each in scenario.server_types)
        or any(each.true_queue_s for each in scenario.workloads)
    )
