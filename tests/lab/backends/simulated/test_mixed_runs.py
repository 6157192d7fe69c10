"""Runs that mix features pass: random ones, and one for each way in which two once clashed."""

import pytest
from msgspec.structs import replace

from tests.lab.backends.simulated.sites import site
from wattlease_lab.backends.simulated.draw import finish
from wattlease_lab.backends.simulated.mixed_draw import FEATURES, FIRST_TREE_SEED, draw_mixed
from wattlease_lab.backends.simulated.plan import Contracts, SaleTerms, SimPlan
from wattlease_lab.backends.simulated.run import Run
from wattlease_lab.backends.simulated.sites import FIRST_FRESH_SEED
from wattlease_lab.record import EventAnswer
from wattlease_lab.scenario.schema import JobGroup, ScenarioEvent, ScenarioFault, ScenarioReserve

PLAIN = JobGroup("work", 6, weight=10)
TIMED = JobGroup("work", 6, pausable=False, arrive_s=13, time_limit_s=40)
SPREAD = JobGroup("work", 4, nodes=3, spread=True)
RESERVE = ScenarioReserve("r", 13, 16, 70, 0.015, deadline_s=2, hold_s=30, call_s=25)
DROP = ScenarioEvent("e", 12, deadline_s=10, hold_s=30, drop_mw=0.015)
BOOKED = ScenarioEvent("e", 12, deadline_s=10, hold_s=10, limit_mw=0.021, notice_s=150)
RESTART = ScenarioFault("kill", "controller", at_s=54, share=1.0, for_s=1)
FIRST_WITH_A_MINUTES_LIMIT = 10_005, 10_007, 10_009, 10_012
FIRST_WITH_A_TREE = 100_003, 100_004, 100_006

CLASHES = {
    "a mandatory order and the time limits that a booking counts on": SimPlan(
        site(12, jobs=(PLAIN, TIMED), events=(BOOKED,)),
        "budget",
        contracts=Contracts((SaleTerms(28, 5, 130, drop_mw=0.02, mandatory=True),)),
    ),
    "a reserve and the event of a hall whose jobs are spread": SimPlan(
        site(
            12,
            layout={"halls": 3},
            jobs=(SPREAD,),
            events=(replace(DROP, hall=0, drop_mw=0.009, notice_s=10),),
            reserves=(replace(RESERVE, mw=1, take_offer=True, call_s=45, hold_s=10),),
        ),
        "budget",
    ),
    "a firing and a drop that falls due during it": SimPlan(
        site(12, events=(replace(DROP, notice_s=20),), reserves=(RESERVE,)), "budget"
    ),
    "a baseline and a restart of every controller as a site comes back": SimPlan(
        site(
            12,
            layout={"ramp_mw_per_min": 0.02},
            jobs=(JobGroup("work", 8), JobGroup("work", 4, arrive_s=25)),
            events=(DROP, replace(DROP, id="next", at_s=64, hold_s=10)),
            faults=(RESTART,),
        ),
        "wild",
    ),
}


@pytest.mark.full
@pytest.mark.parametrize("clash", CLASHES)
def test_two_features_keep_each_others_promises(clash):
    run = Run(finish(CLASHES[clash]))
    outcome = run.play()
    assert outcome.violations == []
    assert {each.rule for each in outcome.misses} <= {"baseline"}
    assert any(answer.result == "accepted" for answer in run.record.lines(EventAnswer))


def test_every_seed_gives_a_plan_and_every_two_features_meet():
    plans = [draw_mixed(seed) for seed in range(300)]
    names = [add.__name__.lstrip("_") for add in FEATURES] + ["parking", "spread_jobs"]
    assert all(any({x, y} <= set(plan.kinds) for plan in plans) for x in names for y in names)
    assert sum(plan.slow_rounds for plan in plans) == len(plans) / 2


def test_a_minutes_limit_meets_every_feature():
    plans = [draw_mixed(FIRST_FRESH_SEED + number) for number in range(300)]
    met = {kind for plan in plans if plan.scenario.site.ramp_mw_per_min for kind in plan.kinds}
    assert met >= {add.__name__.lstrip("_") for add in FEATURES}


def test_the_tree_meets_every_feature():
    plans = [draw_mixed(FIRST_TREE_SEED + number) for number in range(300)]
    rated = [plan for plan in plans if any(scope.rating_w for scope in plan.scopes)]
    assert {x for plan in rated for x in plan.kinds} >= {x.__name__.lstrip("_") for x in FEATURES}
    assert all(draw_mixed(seed).scopes for seed in FIRST_WITH_A_TREE)


@pytest.mark.full
@pytest.mark.parametrize("seed", [*range(1, 13), *FIRST_WITH_A_MINUTES_LIMIT, *FIRST_WITH_A_TREE])
def test_a_random_mixed_run_passes(seed):
    assert Run(draw_mixed(seed)).play().violations == []
