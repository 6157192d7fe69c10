"""Jobs take turns at being paused, and what each has lost is kept."""

import numpy as np
import pytest

from tests.control.live import LiveSite
from wattlease.control.metering import fairness
from wattlease.model import api
from wattlease.model.jobs import JobSpec
from wattlease.model.standing import StandingLimitRequest
from wattlease_lab.scenario.schema import JobGroup, PhysicsSettings

pytestmark = pytest.mark.slow
SERVERS, LIMIT_MW = 12, 0.048
"""They draw 73 kW, and 56 kW at their lowest caps, so a few of them must pause."""
SURE_CAPS = PhysicsSettings(cap_stuck_share=0)


def jobs(live):
    return live.ask(api.ListJobs()).items


def paused(live):
    return {job.id for job in jobs(live) if job.action == "paused"}


def paused_by(live, name, deadline_s=10, hold_s=10):
    answer = live.event(name, deadline_s, hold_s, limit_mw=LIMIT_MW)
    live.wait(deadline_s + hold_s - 2)
    chosen = paused(live)
    live.assert_kept(answer)
    live.wait(15)
    assert 0 < len(chosen) <= SERVERS / 2
    return chosen


def submit(live, team, numbers):
    names = [f"{team}{number}" for number in numbers]
    for name in names:
        live.ask(api.SubmitJob(name, JobSpec("work", pause="freeze"), team=team))
    live.wait(10)
    live.settle(15)


@pytest.fixture
def two_teams():
    live = LiveSite(SERVERS, jobs=(), physics=SURE_CAPS)
    for team in "ab":
        submit(live, team, range(SERVERS // 2))
    return live


@pytest.mark.parametrize("deadline_s", [2, 10])
def test_the_next_event_pauses_other_jobs_even_under_a_new_leader(deadline_s):
    live = LiveSite(SERVERS, physics=SURE_CAPS)
    first = paused_by(live, "first")
    lost_s = {job.id: job.lost_s for job in jobs(live)}
    assert all(10 < lost_s[name] < 30 for name in first)
    assert live.ask(api.GetTeam("default")).lost_server_s == pytest.approx(sum(lost_s.values()))
    live.cluster.leader().kill()
    live.wait(15)
    assert {job.id: job.lost_s for job in jobs(live)} == lost_s
    assert first.isdisjoint(paused_by(live, "second", deadline_s))


def test_no_loss_is_counted_while_its_event_lasts_not_even_by_a_new_leader():
    live = LiveSite(SERVERS, physics=SURE_CAPS)
    answer = live.event("long", 10, 60, limit_mw=LIMIT_MW)
    live.wait(35)
    before = paused(live)
    assert max(job.lost_s for job in jobs(live)) > 10
    live.cluster.leader().kill()
    live.wait(25)
    assert paused(live) == before and not len(live.leader.view().favours.favour)
    live.assert_kept(answer)
    live.wait(15)
    assert all(65 < job.lost_s < 80 for job in jobs(live) if job.id in before)


def test_a_teams_weight_outweighs_its_loss_but_never_the_promise(two_teams):
    live = two_teams
    live.ask(api.SetTeam("a", weight=3))
    for name in ("first", "second"):
        assert {job[0] for job in paused_by(live, name)} == {"b"}
    answer = live.event("changed", 10, 40, limit_mw=LIMIT_MW)
    live.wait(15)
    live.ask(api.SetTeam("b", weight=1000))
    live.wait(30)
    assert {job[0] for job in paused(live)} == {"a"}
    live.assert_kept(answer)
    live.settle(15)
    answer = live.take_offer("deepest", 10, hold_s=10)
    live.wait(15)
    assert {job[0] for job in paused(live)} == {"a", "b"}
    live.assert_kept(answer)


def test_new_jobs_are_spared_for_what_their_team_has_lost(two_teams):
    live = two_teams
    live.ask(api.SetTeam("a", weight=10))
    paused_by(live, "first", hold_s=30)
    live.ask(api.ResetTeam("a"))
    for job in jobs(live):
        live.ask(api.CancelJob(job.id))
    for team in "ab":
        submit(live, team, range(10, 10 + SERVERS // 2))
    live.wait(fairness.RECOUNT_S)
    assert {job[0] for job in paused_by(live, "second")} == {"a"}


def test_under_a_standing_limit_losses_are_logged_and_jobs_change_places_within_it():
    live = LiveSite(SERVERS, physics=SURE_CAPS, jobs=(JobGroup("work", SERVERS),))
    live.ask(api.BookStandingLimit(StandingLimitRequest("feed", LIMIT_MW, 10)))
    live.ask(api.SetLimit("feed", 1, LIMIT_MW))
    live.wait(40)
    before, since = paused(live), live.world.calendar(0)
    live.leader.power_recorder.recorder.limit_costs.log_at = 0  # As if its minutes had passed,
    live.wait(3)
    assert before and all(30 < job.lost_s < 43 for job in jobs(live) if job.id in before)
    live.leader.fair_shares.turn_at = 0  # and then the hour.
    live.wait(30)
    assert before.isdisjoint(paused(live))
    power_mw = live.window_mw(since, live.world.calendar(0))
    assert np.max(power_mw) <= 1.03 * LIMIT_MW and np.mean(power_mw) <= LIMIT_MW
