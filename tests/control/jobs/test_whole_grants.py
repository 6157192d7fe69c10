"""A grant is judged by all that it changes, and by nothing more."""

import pytest

from tests.control.jobs.test_other_scheduler import SLURM, book_with_room, report
from tests.control.live import DAY_S, LiveSite
from wattlease.control.power.load import Load
from wattlease.control.scopes import WHOLE_SITE
from wattlease.model import api
from wattlease_lab.scenario.schema import JobGroup


def names_of(live, rows):
    return tuple(live.cluster.site.servers[row].name for row in rows)


def test_a_job_that_a_booking_can_throttle_may_run_on():
    live = LiveSite(sections=SLURM, jobs=(JobGroup("work", 20),))
    report(live)
    book_with_room(live, 0.001)
    assert not live.ask(api.ReserveStart("work", 2, shares=True)).granted
    assert live.ask(api.ReserveStart("work", 2, names=names_of(live, [0, 1]), running=True)).granted


@pytest.mark.parametrize(("for_s", "granted"), [(7200, True), (2 * DAY_S, False), (None, False)])
def test_a_job_that_a_booking_needs_gone_may_not_run_into_it(for_s, granted):
    live = LiveSite(sections=SLURM, jobs=(JobGroup("work", 10),))
    free = names_of(live, (~live.snapshot().has_job).nonzero()[0][:4])
    report(live)
    book_with_room(live, 0.001)
    live.ask(api.ReportOccupancy((api.Occupied(free, 600),)))
    request = api.ReserveStart("work", 4, time_limit_s=for_s, names=free, running=True)
    assert live.ask(request).granted == granted


@pytest.mark.parametrize("sizes", [[4], [2, 2], [1, 1, 1, 1]])
def test_starts_that_share_are_taken_to_join_as_many_gangs_as_they_can(sizes):
    live = LiveSite(
        16,
        sections=SLURM,
        jobs=(JobGroup("work", 4, nodes=4, pause="default", unsliced_share=0.0),),
    )
    snapshot = live.snapshot()
    requests = [api.ReserveStart("work", size, shares=True) for size in sizes]
    arrivals = live.leader.arrivals.let_in(snapshot, *requests)(WHOLE_SITE)
    load = Load.of(snapshot).beside(arrivals, snapshot)
    assert snapshot.units.size.tolist() == [4] * 4 and not load.pausable.any()
