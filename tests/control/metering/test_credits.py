"""What statements say that each buyer was owed and was given, against the plant's own meter."""

from random import Random

import pytest

from tests.control.events.test_firings_add_up import MW, call, reserve
from tests.control.live import LiveSite
from wattlease.model import api
from wattlease_lab.scenario.schema import JobGroup

SAMPLING = 0.95
"""A short window's first and last samples hold readings from outside it."""


def large_site(**tables):
    return LiveSite(40, layout={"halls": 2, "ramp_mw_per_s": 0.1}, **tables)


def statement(live):
    return live.ask(api.GetStatement(f"{live.world.calendar():%Y-%m}", terms=True))


def assert_credited(live, **owed_mw):
    stated = {each.id.removesuffix(".1"): each for each in statement(live).events}
    for name, mw in owed_mw.items():
        event = stated[name]
        given_mw = event.delivered_mwh * 3600 / (event.end - event.due).total_seconds()
        assert (event.verdict, event.owed_mw) == ("kept", pytest.approx(mw, rel=0.02)), name
        assert given_mw >= SAMPLING * mw, name


def test_a_firing_during_an_event_is_credited_with_its_own():
    live = large_site()
    reserve(live, hold_s=20)
    live.event("e", 10, 50, drop_mw=2 * MW)
    live.wait(25)
    call(live)
    live.wait(50)
    assert_credited(live, e=2 * MW, r=MW)
    firing = live.ask(api.GetEvent("r.1"))
    assert firing.request.drop_mw == pytest.approx(MW)
    assert firing.baseline_mw - firing.stacked_mw - firing.target_mw == pytest.approx(MW)


def test_two_reserves_that_fire_together_each_have_their_own():
    live = large_site()
    for name, mw in (("small", MW), ("large", 2 * MW)):
        reserve(live, name, mw, hold_s=20)
    live.ask_together([api.CallReserve(name, name) for name in ("small", "large")])
    live.wait(40)
    assert_credited(live, small=MW, large=2 * MW)


def test_a_halls_drop_inside_its_programmes_takes_nothing_from_another_programme():
    live = large_site()
    live.event("a", 10, 30, 10, drop_mw=2 * MW, programme="a")
    live.event("b", 10, 30, 10, drop_mw=MW, programme="b")
    live.event("hall", 10, 30, 10, drop_mw=MW, programme="a", hall="0")
    live.wait(65)
    assert_credited(live, b=MW, hall=MW)


def test_a_booked_limit_counts_from_load_that_has_risen_since():
    live = large_site(jobs=(JobGroup("work", 10),))
    live.event("limit", 10, 20, 100, limit_mw=0.12)
    for number in range(20):
        live.submit(f"new{number}")
    live.wait(95)
    before_mw = live.power_mw()
    live.wait(50)
    assert_credited(live, limit=before_mw - 0.12)


def test_a_limit_under_which_load_rises_delivers_nothing_and_no_less():
    live = large_site(jobs=(JobGroup("work", 10),))
    live.event("limit", 10, 40, limit_mw=0.25)
    for number in range(10):
        live.submit(f"new{number}")
    live.wait(65)
    assert [(x.verdict, x.delivered_mwh) for x in statement(live).events] == [("kept", 0)]


def test_a_statement_names_whoever_cut_a_firing_short():
    live = large_site()
    for name in ("cut", "whole"):
        reserve(live, name, hold_s=20)
        call(live, name)
    live.wait(10)
    leader = live.cluster.leader()
    cancel = api.CancelEvent("cut.1"), "ann", lambda _: None, leader.clock.read(), "operator"
    leader.call(leader.life, leader.core.request, *cancel)
    live.wait(30)
    assert {x.id: x.eased_by for x in statement(live).terms} == {"cut.1": ["ann"], "whole.1": []}


@pytest.mark.parametrize("seed", range(8))
def test_the_credits_of_any_mix_add_up_to_what_was_truly_shed(seed):
    live, rng = large_site(seed=seed), Random(seed)
    owed_mw = {name: rng.uniform(0.4, 0.8) * MW for name in ("a", "b", "r", "s")}
    for name in "rs":
        reserve(live, name, owed_mw[name], deadline_s=rng.choice((1, 2, 10)), hold_s=25)
    before_mw, whole = live.power_mw(), live.event("whole", 10, 95, drop_mw=MW / 2)
    live.wait(10)
    for name in rng.sample([*owed_mw], len(owed_mw)):
        if name in "rs":
            call(live, name)
        else:
            terms = {"drop_mw": owed_mw[name], "programme": name, "hall": rng.choice((None, "0"))}
            answer = live.event(name, 10, 25, rng.uniform(0, 15), **terms)
            assert answer.result == "accepted", answer.reason
        live.wait(rng.uniform(0, 12))
    live.wait(live.seconds(whole.end) - live.world.t_s + 15)
    assert_credited(live, whole=MW / 2, **owed_mw)
    shed_mwh = (before_mw - live.window_mw(whole.due, whole.end).mean()) * 95 / 3600
    assert sum(x.delivered_mwh for x in statement(live).events) == pytest.approx(shed_mwh, rel=0.03)
