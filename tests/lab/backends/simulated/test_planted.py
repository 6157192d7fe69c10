"""The simulator catches each planted bug, and passes the same run without it."""

from random import Random

import pytest
from msgspec.structs import replace

from tests.lab.backends.simulated.planted import BUGS
from wattlease_lab.backends.simulated.draw import draw_plan
from wattlease_lab.backends.simulated.plan import Order, SimFault, SimPlan
from wattlease_lab.backends.simulated.run import Run
from wattlease_lab.backends.simulated.sites import draw_site
from wattlease_lab.scenario.loads import busy_mw
from wattlease_lab.scenario.schema import ScenarioEvent, ScenarioFault

SEEDS = range(1, 21)
EVENT_S, END_S = 10, 16


def leader_killed(at_s):
    return (ScenarioFault("kill", "leader", at_s=at_s, for_s=3),)


# For each bug: the rules that may catch it, and the faults that give it its chance.
CHANCES = {
    "no token check": ({"instances"}, {"sim_faults": (SimFault("zombie", 0, 10),) * 2}),
    "acknowledging one copy": ({"copies"}, {"standard": "drill"}),
    "a lease timed from receipt": ({"lease"}, {"sim_faults": (SimFault("stall", 2, 6),)}),
    "a raise without compare-and-set": ({"lease"}, {"sim_faults": (SimFault("flap", END_S, 3),)}),
    "a throttle that ends with its lease": (
        {"lease"},
        {"sim_faults": (SimFault("stall", EVENT_S + 1, 6),)},
    ),
    "voting before catching up": (
        {"reads"},
        {"sim_faults": (SimFault("amnesia", EVENT_S - 2, 8),)},
    ),
    "a read without a quorum": ({"reads"}, {"sim_faults": (SimFault("doze", EVENT_S - 1, 9),)}),
    "a move started again after failover": (
        {"progress", "instances"},
        {"orders": (Order("move", 3),) * 3, "faults": leader_killed(3.1)},
    ),
    "no ramp budget after failover": ({"ramp"}, {"faults": leader_killed(END_S - 2)}),
}


def aimed_plan(seed, faults=(), standard="wild", **rest):
    """Twelve servers, which drop as far as they can for a few seconds."""
    site = draw_site(seed, Random(seed), 12, span_s=20)
    event = ScenarioEvent(
        "e", EVENT_S, deadline_s=3, hold_s=3, drop_mw=busy_mw(site), take_offer=True
    )
    return SimPlan(replace(site, events=(event,), faults=faults), standard, **rest)


def first_catch(bug, plans):
    for plan in plans:
        rules = {finding.rule for finding in Run(plan, BUGS[bug]).play().violations}
        if rules & CHANCES[bug][0]:
            return plan
    pytest.fail(f"no run caught {bug}")


@pytest.mark.parametrize("bug", BUGS)
def test_faults_aimed_at_a_bug_catch_it(bug):
    plan = first_catch(bug, (aimed_plan(seed, **CHANCES[bug][1]) for seed in SEEDS))
    assert Run(plan).play().violations == []


@pytest.mark.full
@pytest.mark.timeout(3600)
@pytest.mark.parametrize("bug", BUGS)
def test_the_ordinary_random_runs_catch_it_too(bug):
    likely = {fault.kind for fault in CHANCES[bug][1].get("sim_faults", ())}
    plans = sorted(  # Only to save time: any of them may catch it.
        map(draw_plan, range(1, 301)),
        key=lambda plan: likely.isdisjoint(fault.kind for fault in plan.sim_faults),
    )
    plan = first_catch(bug, plans)
    assert Run(plan).play().violations == []
