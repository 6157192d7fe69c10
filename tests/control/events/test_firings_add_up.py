"""A firing adds to every drop and to every other firing, whichever was asked for first."""

import pytest

from tests.control.events.test_reserves import book, kill_controllers
from tests.control.live import LiveSite
from wattlease.model import api

MW = 0.02
"""Of a site that draws 0.24."""


@pytest.fixture
def live():
    return LiveSite(40, layout={"halls": 2, "ramp_mw_per_s": 0.1})


def reserve(live, name="r", mw=MW, **terms):
    answer = book(live, name, mw, **{"deadline_s": 2, "hold_s": 60} | terms)
    assert answer.result == "accepted", answer.reason


def call(live, name="r"):
    live.ask(api.CallReserve(name, f"call of {name}"))


def given_mw(live, before_mw, for_s):
    live.wait(for_s)
    return before_mw - live.window_mw(live.world.calendar(-for_s), live.world.calendar()).mean()


def verdicts(live, *names):
    return [live.ask(api.GetEvent(name)).verdict for name in names]


@pytest.mark.parametrize("hall", [None, "0"])
@pytest.mark.parametrize("programme", [None, "capacity"])
@pytest.mark.parametrize("called", ["before the booking", "before the start", "as it falls due"])
def test_a_firing_and_a_drop_give_their_sum(live, called, programme, hall):
    reserve(live)
    before_mw = live.power_mw()
    if called == "before the booking":
        call(live)
        live.wait(3)
    drop = live.event("drop", 10, 20, 10, drop_mw=1.5 * MW, programme=programme, hall=hall)
    assert drop.result == "accepted", drop.reason
    for moment, wait_s in (("before the start", 7), ("as it falls due", 12), ("later", 4)):
        live.wait(wait_s)
        if called == moment:
            call(live)
    assert 2.5 * MW <= given_mw(live, before_mw, 15) < 3.5 * MW  # Nothing is added twice.
    live.wait(55)
    assert verdicts(live, "drop", "r.1") == ["kept", "kept"]


@pytest.mark.parametrize("first", [{"drop_mw": 2 * MW}, {"limit_mw": 0.082}], ids=["drop", "limit"])
@pytest.mark.parametrize(("hall", "notice_s"), [("0", 0), ("0", 20), ("1", 20)])
def test_a_halls_drop_that_follows_what_the_baseline_shows_is_not_added_again(
    live, first, hall, notice_s
):
    reserve(live, hold_s=100)
    before_mw, shown = live.power_mw(), live.event("first", 10, 30, hall="0", **first)
    live.wait(25)
    call(live)
    live.wait(3)
    following = live.event("next", 10, 80 - notice_s, notice_s, drop_mw=2 * MW, hall=hall)
    assert following.result == shown.result == "accepted"
    live.wait(40)
    assert 3 * MW <= given_mw(live, before_mw, 20) < 3.5 * MW


def test_once_the_drop_is_cancelled_only_the_firing_is_held(live):
    reserve(live)
    before_mw = live.power_mw()
    live.event("drop", 10, 60, 5, drop_mw=2 * MW)
    call(live)
    live.wait(20)
    live.ask(api.CancelEvent("drop"))
    live.wait(20)
    assert MW <= given_mw(live, before_mw, 15) < 1.5 * MW


def test_the_relays_give_the_sum_with_no_leader(live):
    reserve(live, mw=2 * MW)
    before_mw = live.power_mw()
    assert live.event("drop", 10, 30, 20, drop_mw=3 * MW).result == "accepted"
    call(live)
    live.wait(12)
    kill_controllers(live)
    live.wait(18)
    assert given_mw(live, before_mw, 15) >= 5 * MW


def test_a_slow_firing_is_not_shed_early_or_owed_by_a_quick_one(live):
    reserve(live, "quick")
    reserve(live, "slow", 1.5 * MW, deadline_s=40, hold_s=15)
    before_mw = live.power_mw()
    call(live, "quick")
    live.wait(3)
    call(live, "slow")
    live.wait(12)
    assert MW <= given_mw(live, before_mw, 10) < 1.5 * MW
    live.wait(18)
    assert given_mw(live, before_mw, 14) >= 2.5 * MW
    live.wait(20)
    assert len(live.ask(api.GetEvent("quick.1")).targets) == 1
    assert verdicts(live, "quick.1", "slow.1") == ["kept", "kept"]


def test_a_quick_firing_that_overtakes_a_slow_one_still_adds_to_it(live):
    reserve(live, "quick")
    reserve(live, "slow", 1.5 * MW, deadline_s=40, hold_s=15)
    before_mw = live.power_mw()
    call(live, "slow")
    live.wait(10)
    call(live, "quick")
    live.wait(30)
    assert 2.5 * MW <= given_mw(live, before_mw, 14) < 3.2 * MW


def test_a_second_firing_that_finds_too_little_load_leaves_the_first_kept(live):
    reserve(live, "first", hold_s=30)
    reserve(live, "second", 4 * MW, hold_s=10)
    live.end_jobs(26)
    live.wait(20)
    call(live, "first")
    live.wait(12)
    call(live, "second")
    live.wait(35)
    assert verdicts(live, "first.1", "second.1") == ["kept", "short"]


def test_a_firing_does_not_owe_again_what_a_halls_ended_jobs_gave(live):
    live.event("hall", 10, 200, 22, drop_mw=3 * MW, hall="0")
    for job in live.ask(api.ListJobs()).items:
        if job.hall == "0":
            live.ask(api.CancelJob(job.id))
    live.wait(21)
    assert live.event("site", 10, 120, drop_mw=MW / 4).result == "accepted"
    live.wait(25)
    reserve(live, hold_s=10)
    before_mw = live.power_mw()
    call(live)
    live.wait(3)
    firing = live.ask(api.GetEvent("r.1"))
    assert before_mw - firing.target_mw == pytest.approx(MW, rel=0.1)
    assert given_mw(live, before_mw, 8) >= MW
