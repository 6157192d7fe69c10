"""When the faults that a run injected were truly past the fault budget, and in what way.

Only the injector's own doings count here, and nothing that the product believed or reported.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from itertools import pairwise
from math import inf
from typing import Literal, NamedTuple

from wattlease_lab import promised
from wattlease_lab.backends.simulated.plan import SimFaultKind, SimPlan
from wattlease_lab.backends.simulated.site_orders import MAINTENANCE_S
from wattlease_lab.checks.outages import CONTROLLER_TARGETS
from wattlease_lab.plant.ailments import AILMENTS
from wattlease_lab.plant.frequency import SENSORS
from wattlease_lab.record import DrillRecord, FaultLine
from wattlease_lab.scenario.budgets import any_servers
from wattlease_lab.scenario.genesis import site_of

Cause = Literal[
    "over 5% of the servers lost",
    "over 5% of the servers crashed",
    "more than one relay lost",
    "no quorum",
    "every controller lost",
    "the leader lost again",
    "a faulty network",
    "most calendars wrong",
    "every sensor lost",
    "saves that cannot be stored",
    "planned maintenance",
]

NETWORK_FAULTS: tuple[SimFaultKind, ...] = (
    *("weather", "bad_link", "stall"),
    *("partition", "one_way", "links"),
)
CATCH_UP_S = 2.0
"""A controller that comes back on an old or empty disk has no vote until it has caught up."""


class Overrun(NamedTuple):
    cause: Cause
    from_s: float
    to_s: float
    most_mw: float = inf
    """The most by which it could raise power."""


class _Outage(NamedTuple):
    name: str
    from_s: float
    to_s: float
    kind: str = ""


def overruns(plan: SimPlan, record: DrillRecord, leaders_lost_s: Sequence[float]) -> list[Overrun]:
    down = outages_by_target(record)
    return [
        *_of_servers(plan, down["agent"]),
        *_of_controllers(plan, [each for x in CONTROLLER_TARGETS for each in down[x]]),
        *_while_over("more than one relay lost", 1, down["relay"]),
        *_while_over("every sensor lost", len(SENSORS) - 1, down["sensor"]),
        *_of_saves(plan, down),
        *(
            Overrun("the leader lost again", again_s, again_s)
            for lost_s, again_s in pairwise(leaders_lost_s)
            if again_s < lost_s + promised.LEAD_S
        ),
        *(Overrun("a faulty network", *x[1:3]) for x in down["network"]),
        *(Overrun("a faulty network", *x[1:3]) for x in _planned(plan, *NETWORK_FAULTS)),
    ]


def maintenance(plan: SimPlan) -> list[Overrun]:
    """It is no fault, but nothing is on offer meanwhile."""
    times_s = (order.at_s for order in plan.orders if order.kind == "maintenance")
    return [Overrun("planned maintenance", at_s, at_s + max(MAINTENANCE_S)) for at_s in times_s]


def outages_by_target(record: DrillRecord) -> defaultdict[str, list[_Outage]]:
    lines, down = record.lines(FaultLine), defaultdict[str, list[_Outage]](list)
    ends = [line for line in lines if line.phase == "end"]
    for begin in (line for line in lines if line.phase == "begin"):
        end = next((x for x in ends if (x.kind, x.names) == (begin.kind, begin.names)), None)
        ends = [each for each in ends if each is not end]
        span_s = begin.t_s, end.t_s if end else inf
        names = [""] if begin.target == "network" else begin.names
        down[begin.target] += (_Outage(name, *span_s, begin.kind) for name in names)
    return down


def _planned(plan: SimPlan, *kinds: SimFaultKind) -> list[_Outage]:
    """Each is taken to hit a node of its own."""
    return [
        _Outage(f"mishap {number}", fault.at_s, fault.at_s + fault.for_s)
        for number, fault in enumerate(plan.sim_faults)
        if fault.kind in kinds
    ]


def _while_over(
    cause: Cause, allowed: int, outages: list[_Outage], each_mw: float = inf
) -> Iterator[Overrun]:
    edges_s = sorted({edge_s for each in outages for edge_s in (each.from_s, each.to_s)})
    for from_s, to_s in pairwise(edges_s):
        count = len({each.name for each in outages if each.from_s <= from_s < each.to_s})
        if count > allowed:
            yield Overrun(cause, from_s, to_s, count * each_mw)


def _of_servers(plan: SimPlan, outages: list[_Outage]) -> Iterator[Overrun]:
    """The budget is for one event, so servers that are lost in turn within its lead add up."""
    kinds = plan.scenario.server_types
    allowed, site = any_servers(plan.scenario), site_of(plan.scenario)
    hall_of = {server.name: server.hall for server in site.servers}
    peak_mw, boot_s = max(x.peak_w for x in kinds) / 1e6, max(x.boot_s for x in kinds)
    crashed = [x._replace(to_s=x.to_s + boot_s) for x in outages if x.kind == "crash"]
    lost = [*crashed, *(each for each in outages if each.kind not in AILMENTS)]
    for each in lost:
        near = (x for x in lost if x.from_s <= each.from_s < x.to_s + promised.LEAD_S)
        by_hall = Counter(hall_of.get(name, name) for name in {x.name for x in near})
        if (count := by_hall.total()) - max(
            by_hall.values(), default=0
        ) * site.fault_budget_hall > allowed:
            yield Overrun("over 5% of the servers lost", each.from_s, each.to_s, count * peak_mw)
    few = int(plan.scenario.servers * promised.SILENT_SHARE)
    yield from _while_over("over 5% of the servers crashed", few, crashed, peak_mw)


def _of_controllers(plan: SimPlan, outages: list[_Outage]) -> Iterator[Overrun]:
    count = plan.scenario.site.controllers
    minority = (count - 1) // 2
    voteless = [
        each._replace(to_s=each.to_s + CATCH_UP_S * (each.kind in ("wipe", "rollback")))
        for each in outages
    ]
    yield from _while_over("no quorum", minority, voteless + _planned(plan, "slow_disk", "reseat"))
    yield from _while_over("every controller lost", count - 1, outages)
    yield from _while_over("most calendars wrong", minority, _planned(plan, "calendar"))


def _of_saves(plan: SimPlan, down: defaultdict[str, list[_Outage]]) -> Iterator[Overrun]:
    cause: Cause = "saves that cannot be stored"
    yield from _while_over(cause, 1, down["store"] + _planned(plan, "full_disk"))
    yield from (Overrun(cause, x.from_s, x.to_s) for x in down["agent"] if x.kind in AILMENTS)
    yield from (Overrun(cause, x.at_s, x.at_s + x.for_s) for x in plan.store_faults)
