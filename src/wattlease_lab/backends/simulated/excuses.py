"""Which broken promises the guarantees excuse.

A miss is excused only by a fault that the guarantees name, and that could have caused it: one of
the right kind, at the right time, and large enough. Everything else is a violation.
"""

from collections.abc import Iterator
from math import inf

from msgspec.structs import replace

from wattlease_lab import promised
from wattlease_lab.backends.simulated.overruns import Cause, Overrun
from wattlease_lab.checks.findings import Finding, Miss, MissedSpan, MissKind
from wattlease_lab.checks.windows import BASELINE_S
from wattlease_lab.driver.script import climb_s
from wattlease_lab.record import RECOVERED_SHARE, DrillRecord, InstanceStop
from wattlease_lab.scenario.genesis import site_of
from wattlease_lab.scenario.schema import Scenario

_OF_ANSWERS: set[Cause] = {"no quorum", "the leader lost again", "a faulty network"}
_OF_ORDERS: set[Cause] = {
    "over 5% of the servers lost",
    "more than one relay lost",
    "a faulty network",
    "most calendars wrong",
}
_OF_PARKING: set[Cause] = {*_OF_ANSWERS, *_OF_ORDERS, "saves that cannot be stored"}
DELAYS: dict[MissKind, set[Cause]] = {
    "answer": _OF_ANSWERS,
    "offer": _OF_PARKING,
    "dip": {"most calendars wrong"},
    "floor": {"planned maintenance"},
    "event": _OF_ANSWERS | _OF_ORDERS,
    "limit": _OF_ANSWERS | _OF_ORDERS,
    "call": _OF_ORDERS | {"every controller lost"},
    "fall": _OF_ORDERS | {"every sensor lost"},
}
"""What can keep each kind of promise from being met on time. A firing needs no quorum."""
RAISES: set[Cause] = {"over 5% of the servers crashed", "most calendars wrong"}
"""Once a target is reached, no failure of controllers, relays or the network can raise power."""
LEAST_PARKING_S = 34.0
"""An event with less notice than this counts on no parking."""


class Excuses:
    def __init__(self, scenario: Scenario, record: DrillRecord, overruns: list[Overrun]) -> None:
        self._scenario, self._record, self._site = scenario, record, site_of(scenario)
        self._overruns = sorted(overruns, key=lambda each: each.from_s)
        stop_s = max((job.pause_s for job in scenario.jobs), default=0.0)
        self._recovery_s = promised.LEAD_S + stop_s + climb_s(self._site)
        """From a fault's end until the leader must have shed what it could not before."""

    def apply(self, finding: Finding) -> Finding:
        """The same finding, with its excuse if every stretch of it has one."""
        if finding.excuse or (miss := finding.miss) is None:
            return finding
        excuses = [next(self._for(miss, stretch), "") for stretch in miss.stretches]
        return replace(finding, excuse=excuses[0]) if excuses and all(excuses) else finding

    def _for(self, miss: Miss, stretch: MissedSpan) -> Iterator[str]:
        if miss.kind in ("event", "limit", "call", "fall"):
            yield from self._covering(RAISES, stretch, stretch.from_s)
        if miss.kind in ("call", "fall"):
            yield from self._too_little_load(miss, stretch)
        if not stretch.reached:
            yield from self._covering(DELAYS[miss.kind], stretch, stretch.due_s)
            yield from self._spoilt_parking(miss, stretch)

    def _covering(self, causes: set[Cause], stretch: MissedSpan, by_s: float) -> Iterator[str]:
        """Overruns that began by then, and left the site no time to recover until it was over."""
        chain, until_s = list[Overrun](), -inf
        for each in (x for x in self._overruns if x.cause in causes and x.from_s <= stretch.to_s):
            chain = [*chain, each] if each.from_s <= until_s else [each]
            until_s = max(until_s, each.to_s + self._recovery_s)
        covered = chain and chain[0].from_s <= by_s and stretch.to_s <= until_s
        if covered and stretch.most_mw <= max(each.most_mw for each in chain):
            yield max(chain, key=lambda each: (each.from_s <= by_s, each.to_s)).cause

    def _spoilt_parking(self, miss: Miss, stretch: MissedSpan) -> Iterator[str]:
        """A job that was not parked in time stays, since it would have to run in order to save."""
        may_park = miss.kind == "event" and self._site.ramp_mw_per_min is None
        if may_park and stretch.due_s - miss.asked_s >= LEAST_PARKING_S:
            for each in (x for x in self._overruns if x.cause in _OF_PARKING):
                if each.from_s <= stretch.due_s and miss.asked_s <= each.to_s:
                    yield f"{each.cause}, as jobs were to be parked"

    def _too_little_load(self, miss: Miss, stretch: MissedSpan) -> Iterator[str]:
        """A reserve is not owed from jobs that have ended, or from servers at their safe caps."""
        if stretch.most_mw < self._ended_mw(miss.asked_s, stretch.due_s):
            yield "jobs ended, and left too little load"
        before = self._record.meter.between(miss.fired_s - BASELINE_S, miss.fired_s)
        if before.work_lost > 1 - RECOVERED_SHARE:
            back_s, lease_s = promised.return_s(self._site), promised.shortest_lease_s(self._site)
            for each in (x for x in self._overruns if x.cause in DELAYS["event"]):
                if each.from_s + lease_s <= miss.fired_s <= each.to_s + back_s:
                    yield f"{each.cause}, so that leases had lapsed"

    def _ended_mw(self, from_s: float, to_s: float) -> float:
        """The most that was drawn above idle by the jobs that ended then, or just before."""
        site, scenario, from_s = self._site, self._scenario, from_s - BASELINE_S
        busy_w = {kind.name: kind.peak_w - kind.idle_w for kind in site.server_types}
        stops = (x for x in self._record.lines(InstanceStop) if x.why not in ("moved", "parked"))
        names = {name for stop in stops if from_s <= stop.t_s <= to_s for name in stop.servers}
        ended_w = sum(busy_w[site.servers[site.index_of[name]].type] for name in names)
        for job in (x for x in scenario.jobs if not x.registered):
            if from_s <= (job.work_s or inf) <= to_s:
                kind = site.workload_named[job.workload].server_type
                ended_w += job.count * job.nodes * busy_w[kind]
        return ended_w / 1e6
