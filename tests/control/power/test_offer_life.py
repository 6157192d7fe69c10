import numpy as np
import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import WORK
from wattlease.control.limits import Limit
from wattlease.control.power.admission import Admission
from wattlease.model import api
from wattlease.model.schedules import ScheduleInterval, ScheduleRequest
from wattlease.model.standing import StandingLimitRequest
from wattlease_lab.scenario.schema import JobGroup


def test_an_offer_is_accepted_for_two_seconds_though_a_job_is_submitted():
    live = LiveSite(jobs=(JobGroup("work", 12),))
    offer_mw = live.event("?", 10, drop_mw=99).feasible_mw
    live.submit("new", servers=8, pause="never")
    live.wait(1.8)
    assert live.event("e", 10, drop_mw=offer_mw).result == "accepted"


def after_a_job_has_ended_in_an_event():
    live = LiveSite()
    assert live.event("first", 2, hold_s=60, drop_mw=0.002).result == "accepted"
    live.wait(15)
    offer_mw = live.event("?", 10, drop_mw=99).feasible_mw
    live.end_jobs(2)
    live.wait(1.5)
    return live, offer_mw


def test_an_offer_stands_though_load_is_found_to_have_ended_since_its_baseline():
    live, offer_mw = after_a_job_has_ended_in_an_event()
    assert live.fallen_mw() > 0.009
    live.assert_kept(live.event("e", 10, drop_mw=offer_mw))


def test_asking_again_and_again_does_not_keep_an_old_offer_standing():
    live, offer_mw = after_a_job_has_ended_in_an_event()
    for number in range(4):
        live.event(f"again{number}", 10, drop_mw=99)
        live.wait(0.5)
    assert live.event("e", 10, drop_mw=offer_mw).result == "refused"


QUOTES_MW = {
    "refusal": lambda live: live.event("?", 10, drop_mw=99).feasible_mw,
    "standing": lambda live: live.ask(api.GetOffer()).firm[2].firm_mw,
    "preview": lambda live: (
        live.ask(api.PreviewEvent(api.EventRequest("?", 10, 30, drop_mw=99))).feasible_mw
    ),
}


def offer_taken_from_the_next_leader(source, after_s):
    """Jobs end in an event, just after the offer, and then the leader dies."""
    live = LiveSite()
    assert live.event("first", 2, hold_s=60, drop_mw=0.002).result == "accepted"
    live.wait(15)
    offer_mw = QUOTES_MW[source](live)
    live.end_jobs(2)
    live.cluster.leader().kill()
    live.wait(after_s)
    return live, live.event("e", 10, hold_s=5, drop_mw=offer_mw)


@pytest.mark.parametrize("source", QUOTES_MW)
def test_an_offer_stands_though_jobs_end_in_an_event_and_the_leader_dies(source):
    live, event = offer_taken_from_the_next_leader(source, after_s=1.5)
    live.assert_kept(event)


@pytest.mark.slow
def test_a_new_leaders_first_offers_for_a_booking_stand_though_time_limits_end_near_its_start():
    live = LiveSite(jobs=(JobGroup("work", 12),))
    for number in range(8):
        live.submit(f"brief{number}", time_limit_s=60 + 0.25 * number)
    limits_end_s = live.world.t_s + 60
    live.wait(25)
    live.cluster.leader().kill()
    for number in range(16):
        notice_s = limits_end_s - 1 + 0.25 * number - live.world.t_s
        offer_mw = live.event(f"{number}?", 10, notice_s=notice_s, drop_mw=99).feasible_mw
        event = live.event(f"{number}", 10, notice_s=notice_s + 0.24, drop_mw=offer_mw)
        assert event.result == "accepted", event.reason
        live.ask(api.CancelEvent(event.id))


def test_a_new_leader_counts_from_no_offer_that_has_expired():
    assert offer_taken_from_the_next_leader("refusal", after_s=5)[1].result == "refused"


def test_offers_are_logged_only_near_an_event_and_a_flood_of_them_only_once():
    live = LiveSite(8)
    live.ask(api.GetOffer())
    assert not live.leader.ledger.state.memory.offers
    assert live.event("first", 2, drop_mw=0.002).result == "accepted"
    assert all(offer.firm for offer in live.ask_together([api.GetOffer()] * 30))
    assert len(live.leader.ledger.state.memory.offers) == 1


def offer_taken_as_caps_fail(mended_after_s):
    """An earlier event has just capped every server, and a quarter have not obeyed."""
    live = LiveSite(jobs=(JobGroup("work", 20, pausable=False),))
    stuck = live.cluster.plant.physics.stuck
    stuck[:5] = True
    offer_mw = live.event("?", 10, drop_mw=99).feasible_mw
    assert live.event("first", 5, drop_mw=0.8 * offer_mw).result == "accepted"
    for _ in range(100):
        live.wait(0.05)
        if live.snapshot().draws.capless[:5].all():
            break
    if mended_after_s is not None:
        live.world.after(mended_after_s, stuck.fill, False)
    return live, live.event("e", 10, drop_mw=offer_mw)


def test_an_offer_waits_for_caps_that_were_ignored_to_be_tried_again():
    live, event = offer_taken_as_caps_fail(mended_after_s=0.5)
    live.assert_kept(event)


def test_an_offer_to_book_ahead_outlasts_the_check_of_a_cap_that_has_just_been_set():
    """Such an event is not confirmed, so it cannot wait for the cap to be tried again."""
    live = LiveSite(jobs=(JobGroup("work", 20, pausable=False),))
    live.cluster.plant.physics.stuck[0] = True
    assert live.event("first", 10, drop_mw=0.02).result == "accepted"
    live.wait(1.5)
    offer_mw = live.event("?", 10, notice_s=10, drop_mw=99).feasible_mw
    live.wait(1.5)
    assert live.snapshot().draws.capless[0]
    assert live.event("e", 10, notice_s=10, drop_mw=offer_mw).result == "accepted"


def with_a_cheap_cap_on_trial():
    """If a light job's cap failed, the other eight would need cover for one failure, not two."""
    heavy = JobGroup("work", 7, pausable=False, weight=50)
    live = LiveSite(
        9,
        workloads=(WORK, replace(WORK, name="light", busy_w=5500)),
        jobs=(heavy, JobGroup("light", 2, pausable=False)),
    )
    assert live.event("first", 10, drop_mw=0.0005).result == "accepted"
    live.wait(1)
    return live


@pytest.mark.parametrize("source", QUOTES_MW)
def test_an_offer_does_not_count_on_a_cap_to_fail(source):
    live = with_a_cheap_cap_on_trial()
    live.assert_kept(live.event("e", 10, hold_s=5, drop_mw=QUOTES_MW[source](live)))


def test_a_standing_limits_offer_does_not_count_on_a_cap_to_fail():
    live = with_a_cheap_cap_on_trial()
    quote = live.ask(api.PreviewStandingLimit(StandingLimitRequest("s", 0.001, 10)))
    taken = StandingLimitRequest("s", quote.feasible_floor_mw, 10)
    assert live.ask(api.BookStandingLimit(taken)).result == "accepted"


def test_a_schedules_offer_does_not_count_on_a_cap_to_fail():
    live = with_a_cheap_cap_on_trial()
    asked = ScheduleInterval(live.world.calendar(20), live.world.calendar(30), limit_mw=0.001)
    [quote] = live.ask(api.PreviewSchedule(ScheduleRequest("s", (asked,)))).intervals
    taken = ScheduleRequest("s", (replace(asked, limit_mw=quote.feasible_limit_mw),))
    assert live.ask(api.PreviewSchedule(taken)).result == "accepted"


def test_an_offer_is_refused_once_more_caps_are_stuck_than_the_budget_allows():
    _, event = offer_taken_as_caps_fail(mended_after_s=None)
    assert event.result == "refused"
    assert event.feasible_mw < event.request.drop_mw


@pytest.mark.parametrize("after_s", [0, 0.1, 0.2, 0.4, 0.8])
def test_a_one_second_offer_stands_while_meters_still_show_jobs_that_have_left(after_s):
    live = LiveSite()
    live.ask_together([api.CancelJob(job.id) for job in live.cluster.genesis.running[:10]])
    live.wait(after_s)
    live.assert_kept(live.take_offer("e", 1, hold_s=5))


@pytest.mark.parametrize("servers", [20, 30])
def test_an_offer_is_accepted_with_a_moment_less_whatever_its_deadline(servers):
    """Cover for failed caps comes in whole servers, so a floor does not fall evenly with time."""
    live = LiveSite(servers, jobs=(JobGroup("work", servers, pausable=False),))
    agenda = live.agenda()
    now, baseline_w = agenda.now, live.power_mw() * 1e6

    def admission(left_s, target_w):
        return Admission(agenda, Limit("e", 0, -1, target_w, baseline_w, now, now + left_s, 1e9))

    for left_s in np.arange(2.5, 10, 0.05).tolist():
        target_w = baseline_w - admission(left_s, 0).offer().drop_w
        assert target_w == baseline_w or admission(left_s - 0.25, target_w).accepts(), left_s
