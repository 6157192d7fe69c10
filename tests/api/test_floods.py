"""Every lane flooded at once, in the simulator, with each answer as slow as on a large site."""

from collections import Counter
from itertools import count

import pytest
from msgspec.structs import replace

from tests.control.simulated import SCENARIO, Simulated
from wattlease.model import api
from wattlease.model.jobs import JobSpec
from wattlease.model.lanes import HANDLING
from wattlease.replication.router import MAX_WAITING
from wattlease_lab.backends.simulated.plan import SimPlan
from wattlease_lab.backends.simulated.run import Run
from wattlease_lab.scenario.schema import ScenarioEvent

COST_S = 0.02
CLIENTS_EACH = 30
FLOOD_S = 6
URGENT = ScenarioEvent("urgent", at_s=4, deadline_s=1, hold_s=2, drop_mw=0.005, expect="accept")
WAITING_JOB = JobSpec("work", servers=4)


def floods(site):
    occupied = (api.Occupied((), None),)
    return (
        lambda name: api.SubmitEvent(api.EventRequest(name, 600, 60, drop_mw=1000)),
        lambda name: api.PreviewEvent(api.EventRequest(name, 600, 60, drop_mw=0.001)),
        lambda name: api.ReportOccupancy(occupied),
        lambda name: api.GetOffer(),
        lambda name: api.GetOutlook("fleet", "site"),
        lambda name: api.DrainNode(site.servers[-1].name, drain=False),
        lambda name: api.ListJobs(limit=api.MAX_PAGE),
    )


def make_slow(controller):
    """A read takes its time in making its answer, and a change in making its entry."""
    marks = (b'{"items"', b'"jobs_capped"', b'"firm"', b'"holds"', b'"floors"')
    controller.cost_s = lambda answer: COST_S * any(mark in answer for mark in marks)
    controller.on_entry = lambda _: controller.core.leader and controller.compute(COST_S)


@pytest.mark.parametrize("seed", [1, 2])
def test_there_is_no_election_and_a_one_second_event_is_kept(seed):
    run = Run(SimPlan(replace(SCENARIO, seed=seed, duration_s=10, events=(URGENT,)), "budget"))
    world, cluster = run.world, run.cluster
    names, served, terms = map(str, count()), Counter(), set()

    def ask(controller, make):
        """As the grid's own client, so that even its floods are shown to do no harm."""
        request = make(next(names))

        def again(outcome):
            served[HANDLING[type(request)].lane] += isinstance(outcome, bytes)
            terms.add(controller.health.term)
            if world.t_s < FLOOD_S:
                world.after(0.001, ask, controller, make)

        caller = [api.Caller("fleet", "fleet")] if isinstance(request, api.GetOutlook) else []
        controller.call(controller.life, controller.request, request, again, *caller)

    def begin():
        if not world.zero:
            world.after(0.1, begin)
            return
        for controller in cluster.controllers:
            make_slow(controller)
            for make in floods(cluster.site) * (CLIENTS_EACH // len(cluster.controllers)):
                ask(controller, make)

    begin()
    outcome = run.play()
    assert (outcome.violations, outcome.misses) == ([], [])
    assert len(terms) == 1
    assert all(served[handling.lane] >= FLOOD_S for handling in HANDLING.values()), served


def test_a_flood_of_jobs_takes_no_place_from_another_lane_or_token():
    site = Simulated()
    flood = [site.send(api.SubmitJob(str(n), WAITING_JOB)) for n in range(MAX_WAITING + 1)]
    assert (flood[-2], flood[-1][0].code) == ([], "unavailable")
    event = site.send(api.SubmitEvent(api.EventRequest("e", 3600, 60, limit_mw=1)))
    others = site.send(api.CheckpointJob("job-1"), role="grid")
    site.world.run_for(0.1)
    assert [type(outcome) for outcome in (*event, *others)] == [bytes, bytes]
