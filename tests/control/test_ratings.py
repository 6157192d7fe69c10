"""Ratings, held to their scopes' true power at every step."""

from math import inf

import numpy as np
import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.control.test_tree import SERVER_MW, WIRING, assert_kept, make
from tests.lab.backends.simulated.sites import WORK
from wattlease.control.limits import most_unrecorded
from wattlease.control.plan.round import Carried, ParkingNeeds, PlanInput, plan
from wattlease.control.power.ratings import RatingKeeper
from wattlease.control.servers.inventory import Inventory
from wattlease.model import api
from wattlease.model.tree import Scope, Where
from wattlease_lab.scenario.schema import JobGroup

ROW = Where(scope="row")
GREEDY = replace(WORK, true_busy_w=7200)


def rated(each_w):
    """The row has 8 servers, which usually draw 6,100 W and can be capped to 4,650 W."""
    return tuple(replace(x, rating_w=8 * each_w) if x.name == "row" else x for x in WIRING)


def row_w(live, since_s=0.0, until_s=inf):
    return live.cluster.scope_meter.between(ROW, since_s, until_s)[1]


def beside_a_gang(rack_size, rating_w):
    """A gang is given the last server of a rated rack, and four servers outside it."""
    scopes = (Scope("0-gpu-0", "rack", (), rating_w, "0"),)
    jobs = (JobGroup("work", rack_size - 1, pausable=False),)
    live = LiveSite(rack_size + 4, scopes=scopes, layout={"rack_size": rack_size}, jobs=jobs)
    live.submit("gang", servers=5)
    return live


@pytest.mark.slow
def test_two_feeds_limits_and_a_rows_rating_hold_at_once_through_a_failover():
    live = make(rated(5500))
    assert live.ask(api.GetOffer()).baseline_mw == pytest.approx(live.power_mw(), rel=0.005)
    answers = [live.event(x, 10, 20, drop_mw=0.004, scope=x) for x in ("a", "b")]
    live.wait(15)
    live.cluster.leader().kill()
    for answer in answers:
        assert_kept(live, answer)
    live.wait(40)
    assert row_w(live).max() <= 8 * 5500 and row_w(live)[-1] >= 0.94 * 8 * 5500
    assert live.power_mw() == pytest.approx(16 * SERVER_MW + row_w(live)[-1] / 1e6)
    assert not live.leader.history.held.any()
    whys = {job.why for job in live.ask(api.ListJobs(affected=True)).items}
    assert whys == {"to keep the rating of row"}


@pytest.mark.slow
def test_a_rating_that_leaves_room_slows_nothing_and_is_not_planned_for():
    live = make(rated(7000))
    live.wait(5)
    assert live.power_mw() == pytest.approx(24 * SERVER_MW)
    assert not live.leader.governor.planned_for
    view = live.snapshot()
    assert view.inventory.total(view.top_cap_w, view.inventory.scopes.named(*ROW)) <= 8 * 7000


@pytest.mark.slow
def test_jobs_that_start_and_draw_more_than_they_declared_never_pass_it():
    live = make(rated(5500), jobs=(JobGroup("work", 1),), workloads=(GREEDY,))
    for number in range(23):
        live.submit(f"new{number}")
    live.wait(60)
    assert live.status().jobs == {"running": 24}
    assert row_w(live)[-1] > 0.9 * 8 * 5500 and row_w(live).max() <= 8 * 5500


@pytest.mark.slow
def test_a_job_that_must_stay_fast_waits_if_no_cap_could_then_keep_it():
    live = make(rated(4800), jobs=(JobGroup("work", 12, nodes=1),))
    for number in range(12):
        live.submit(f"fast{number}", full_speed=True)
    live.wait(30)
    waiting = live.ask(api.ListJobs(state="queued")).items
    assert waiting and "the rating of row" in waiting[0].why
    assert not live.status().risks and row_w(live).max() <= 8 * 4800


@pytest.mark.slow
def test_a_job_starts_in_a_full_rack_and_its_time_limit_ends_it_but_no_booking_counts_on_that():
    scopes = (Scope("0", "hall", rating_w=4 * 5200),)
    live = LiveSite(4, scopes=scopes, jobs=(JobGroup("work", 3),))
    live.submit("timed", time_limit_s=15)
    live.wait(10)
    assert live.agenda().floor_cache.ends_before(0, True, inf) == 0
    live.wait(55)
    assert live.state("timed") == "failed"
    assert live.cluster.plant.draws()[:3] == pytest.approx(6100)


@pytest.mark.slow
def test_a_job_comes_back_from_a_throttle_in_a_full_rack():
    live = beside_a_gang(4, 22_000)
    lowest_w = inf
    for _ in range(45):
        live.wait(1)
        draws_w = live.cluster.plant.draws()
        assert draws_w[:4].sum() <= 22_000
        lowest_w = min(lowest_w, draws_w[3] if draws_w[3] > 1150 else inf)
    assert lowest_w < 3000 and draws_w.min() >= 4650


@pytest.mark.slow
def test_the_site_is_steady_while_a_gang_waits_for_one_full_rack():
    live = beside_a_gang(2, 11_700)
    live.wait(15)
    assert live.status().steady and live.power_mw() == pytest.approx((6100 + 5 * 1150) / 1e6)
    ratings = live.leader.commitments.ratings
    assert not ratings.still_to_rise_w(live.snapshot(), np.full(6, 3500.0)).any()


@pytest.mark.slow
def test_the_loosest_ratings_beyond_the_planners_most_are_kept_by_fixed_caps():
    live, most = LiveSite(60, layout={"rack_size": 1, "ramp_mw_per_s": 0.2}), most_unrecorded(60)
    ratings_w = [5600, *[5000] * most]
    scopes = tuple(Scope(f"0-gpu-{n}", "rack", (), w, "0") for n, w in enumerate(ratings_w))
    assert most < 60
    view = live.snapshot()
    keeper = RatingKeeper(Inventory(replace(live.cluster.site, scopes=scopes), False), view.now)
    keeper.follow(view)
    assert len(keeper.limits) == most
    nobody, carried = np.zeros(60, bool), Carried.first(view.inventory, view.now)
    needs = ParkingNeeds(nobody, nobody), nobody, nobody
    falls = plan(PlanInput(view, [], *needs, 1e4, carried, rated_cap_w=keeper.most_cap_w)).falls
    assert falls.servers.tolist() == [0] and 0.96 * 5600 < falls.cap_w[0] < 5600


@pytest.mark.slow
def test_a_new_rating_takes_effect_and_maintenance_keeps_it():
    live = make()
    assert live.apply(scopes=rated(5500)).applied
    live.wait(12)
    since_s = live.world.t_s
    live.ask(api.StartMaintenance(live.world.calendar(120)))
    live.wait(10)
    assert live.status().maintenance.ramping == 0
    for controller in live.cluster.controllers:
        controller.kill()
    live.wait(30)
    assert row_w(live, since_s).max() <= 8 * 5500 and row_w(live)[-1] > 8 * 4700
