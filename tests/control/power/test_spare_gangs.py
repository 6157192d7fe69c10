"""A site of gangs keeps what it has promised, and its ramp limit, when its other jobs end."""

import numpy as np
import pytest

from tests.control.events.test_reserves import book
from tests.control.live import LiveSite
from tests.control.power.test_gaps import by_phase
from tests.control.power.test_ramp import steepest_w
from wattlease.control.plan.spares import in_every_phase
from wattlease.control.power.ladder import Ladder
from wattlease.control.scopes import WHOLE_SITE
from wattlease.control.servers.ripple import Pulses
from wattlease.model import api
from wattlease.model.slices import PERIOD_S
from wattlease_lab.checks.ramp import FIRST_BEATS_S
from wattlease_lab.scenario.schema import JobGroup

RAMP_W = 35_000
JUST_UNDER_CAPS_MW = 0.823
"""1% under what is reached by caps, and by as many slices as need no gap filled."""
pytestmark = pytest.mark.full


def site_of_gangs(pairs=94, lone=12, halls=1, ramp_w=RAMP_W, gap_mw=None):
    """No job can be parked in time. Stops are measured under a loose ramp limit, for speed."""
    groups = [each for each in ((lone, 1), (pairs, 2)) if each[0]]
    jobs = tuple(JobGroup("work", *each, pause="default", checkpoint_gb=1e4) for each in groups)
    layout = {"ramp_mw_per_s": 2, "halls": halls}
    live = LiveSite(2 * pairs + lone, changeable=True, jobs=jobs, layout=layout)
    while not live.status().steady:
        live.wait(1)
    assert live.apply(ramp_mw_per_s=ramp_w / 1e6, slice_gap_mw=gap_mw).applied
    live.wait(11)
    return live


def cancel(live, jobs):
    live.ask_together([api.CancelJob(job.id) for job in jobs])


def lone_jobs(live):
    return [job for job in by_phase(live) if len(job.servers) == 1]


def jobs_of_one_phase(live):
    return by_phase(live)[:12]


def assert_relays_keep(live, event):
    assert event.result == "accepted", event.reason
    live.wait(5)
    for controller in live.cluster.controllers:
        controller.kill()
    live.wait(live.seconds(event.end) - live.world.t_s)
    power_mw = live.window_mw(event.due, event.end, event.request.hall)
    assert power_mw.mean() <= event.target_mw and power_mw.max() <= 1.03 * event.target_mw


def test_no_floor_rises_as_the_one_server_jobs_go():
    cache = site_of_gangs().agenda().floor_cache
    view = cache.snapshot
    lone = view.units.servers(view.units.size == 1)
    for left_s in (1, 10):
        caches = (cache.beside([], lone & (np.cumsum(lone) <= gone)) for gone in range(13))
        floors_w = np.array([x.floor(WHOLE_SITE, True, left_s).mean_w for x in caches])
        assert floors_w.max() - floors_w[0] < 10  # The covers for meters and caps move by watts.


def steepest_rise_of_a_kept_booking_w(ending, limit_mw=None, gap_mw=None):
    """It is of the whole offer unless a limit is given. These jobs end before it begins."""
    live = site_of_gangs(gap_mw=gap_mw)
    terms = {"notice_s": 8, "hold_s": 25}
    if limit_mw:
        event = live.event("e", 14, limit_mw=limit_mw, **terms)
    else:
        event = live.take_floor("e", 14, **terms)
    cancel(live, ending(live))
    since_s = live.world.t_s
    live.assert_kept(event)
    return steepest_w(live, since_s)


@pytest.mark.parametrize(
    ("ending", "limit_mw"),
    [(lone_jobs, JUST_UNDER_CAPS_MW), (lone_jobs, None), (jobs_of_one_phase, JUST_UNDER_CAPS_MW)],
)
def test_a_booking_and_the_ramp_limit_are_kept_though_jobs_end_first(ending, limit_mw):
    assert steepest_rise_of_a_kept_booking_w(ending, limit_mw) <= RAMP_W


def test_by_default_all_the_gangs_of_one_phase_may_end_before_a_deep_booking():
    assert steepest_rise_of_a_kept_booking_w(jobs_of_one_phase, gap_mw=0.0) <= RAMP_W


@pytest.mark.parametrize("ending", [lone_jobs, jobs_of_one_phase])
def test_the_relays_keep_such_a_booking_with_no_leader(ending):
    live = site_of_gangs()
    event = live.take_floor("e", 10, notice_s=12, hold_s=10)
    cancel(live, ending(live))
    since_s = live.world.t_s
    assert_relays_keep(live, event)
    assert steepest_w(live, since_s) <= RAMP_W


def test_the_relays_keep_the_whole_offer_of_the_last_hall():
    live = site_of_gangs(pairs=96, lone=0, halls=4)
    ladder, cache = Ladder(live.snapshot(), RAMP_W / 2), live.agenda().floor_cache
    for hall in range(4):
        curve = ladder.from_caps(hall, 10)
        assert curve.from_w - curve.mean_w.max() <= cache.floor(hall, True, 10).mean_w
    assert_relays_keep(live, live.take_offer("e", 10, notice_s=10, hold_s=10, hall="3"))


def test_a_firing_can_reach_the_floor_of_a_site_of_gangs():
    live = site_of_gangs(pairs=100, lone=0)
    floor = live.agenda().floor_cache.floor(WHOLE_SITE, True, 2)
    curve = Ladder(live.snapshot(), RAMP_W / 2).from_now(2)
    assert curve.from_w - curve.instant_w.max() <= floor.power_w < 0.7 * curve.from_w


@pytest.mark.parametrize("first", [0, 40, 80])
def test_spare_gangs_fill_a_gap_once_the_one_server_jobs_have_gone(first):
    live = site_of_gangs(ramp_w=25_000)
    event = live.take_floor("e", 10, notice_s=8, hold_s=25)
    cancel(live, lone_jobs(live))
    live.wait(24)
    assert_a_gap_is_filled(live, event, first)


def assert_a_gap_is_filled(live, event, first):
    """Ten sliced servers whose phases are neighbours lose power."""
    run, index_of = live.snapshot().run, live.cluster.site.index_of
    servers = [index_of[name] for job in by_phase(live) for name in job.servers]
    for server in [each for each in servers if not run[each]][first : first + 10]:
        live.cluster.plant.crash(server, live.world.now)
    since_s = live.world.t_s + FIRST_BEATS_S
    live.wait(19)
    assert steepest_w(live, since_s) <= 25_000
    assert live.window_mw(event.due, event.end).max() <= 1.03 * event.target_mw


def test_one_gangs_end_changes_few_of_the_spares():
    each = np.ones(200)
    pulses = Pulses(np.linspace(0, PERIOD_S, 200), 0.6 * each, 0.1 * each, 7000 * each)
    spare = in_every_phase(pulses, each > 0, 0.37, slicing=each < 0)
    assert spare.sum() == 74
    for gone in range(10):
        after = in_every_phase(pulses, np.arange(200) != gone, 0.37, slicing=~spare)
        assert (after != spare).sum() <= 2


def test_an_urgent_offer_finds_room_for_spares_in_the_caps_that_land_after_its_deadline():
    live = site_of_gangs(pairs=80, lone=40, ramp_w=25_000)
    standing_w = live.agenda().floor_cache.floor(WHOLE_SITE, True, 1).power_w
    event = live.take_floor("e", 1, hold_s=50)
    assert event.target_mw * 1e6 < standing_w - 50_000
    live.wait(2)
    cancel(live, lone_jobs(live))
    live.wait(29)
    assert_a_gap_is_filled(live, event, first=40)


def test_a_reserve_keeps_no_room_for_spares_that_are_not_yet_needed():
    live = site_of_gangs(pairs=80, lone=40, ramp_w=25_000)
    level_mw = live.agenda().floor_cache.floor(WHOLE_SITE, True, 1).power_w / 1e6
    assert book(live, "r", 1.1 * (live.power_mw() - level_mw)).result == "accepted"
