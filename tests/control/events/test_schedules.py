"""A schedule is accepted, replaced and cancelled whole."""

import asyncio

import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.fleet.live import LiveFleet
from wattlease.client.asynchronous import AsyncClient
from wattlease.control.events import schedule_desk
from wattlease.ledger import schedule_book, schedule_views
from wattlease.ledger.state import Ledger, decode, encode
from wattlease.model import api
from wattlease.model.schedules import ScheduleInterval, ScheduleRequest
from wattlease.reports.schedule_report import page

pytestmark = pytest.mark.slow

CAPPING_MW, PAUSING_MW, PARKING_MW, TOO_LOW_MW = 0.058, 0.035, 0.008, 0.0001
"""Ten servers draw 65 kW, and 11.5 kW when they are idle."""


@pytest.fixture
def live():
    return LiveSite(10)


def intervals(live, amounts_mw, notice_s=3600, each_s=1800, kind="limit_mw"):
    times = [live.world.calendar(notice_s + n * each_s) for n in range(len(amounts_mw) + 1)]
    return tuple(
        ScheduleInterval(*times[n : n + 2], **{kind: mw}) for n, mw in enumerate(amounts_mw)
    )


def submit(live, asked, revision=0, name="day", **terms):
    return live.ask(api.SubmitSchedule(ScheduleRequest(name, asked, revision, **terms)))


def booked_mw(live):
    return [round(limit.target_w) / 1e6 for limit in live.leader.commitments.limits]


def day(peak_mw):
    return [CAPPING_MW] * 28 + [PAUSING_MW] * 6 + [peak_mw] * 6 + [PAUSING_MW] * 8


def test_a_day_of_half_hours_with_parking_in_its_peak_is_accepted_whole(live):
    view = submit(live, intervals(live, day(PARKING_MW)))
    assert (view.result, view.state) == ("accepted", "booked")
    assert booked_mw(live) == day(PARKING_MW)
    assert sum(bool(slot.need.count) for slot in live.agenda().slots) == 6
    assert not live.status().at_risk
    assert [line.action for line in live.ask(api.ListAudit(limit=2)).items].count(
        "schedule accepted"
    ) == 1


def test_a_refusal_books_nothing_and_its_offers_can_all_be_taken_together(live):
    asked = intervals(live, day(TOO_LOW_MW))
    assert live.ask(api.PreviewSchedule(ScheduleRequest("day", asked))).result == "refused"
    view = submit(live, asked)
    assert view.reason.startswith("6 of 48") and not booked_mw(live)
    deepest = tuple(
        replace(x.asked, limit_mw=max(x.feasible_limit_mw, x.asked.limit_mw))
        for x in view.intervals
    )
    assert submit(live, deepest).code == "conflict"
    assert submit(live, deepest, 1).result == "accepted"
    assert submit(live, asked).result == "refused"


def test_a_refused_replacement_leaves_all_and_an_accepted_one_leaves_nothing_behind(live):
    asked = intervals(live, [CAPPING_MW] * 3)
    first = submit(live, asked)
    assert submit(live, (replace(asked[0], limit_mw=TOO_LOW_MW),), 1).booked == first.booked
    second = submit(live, (asked[0], replace(asked[1], limit_mw=PAUSING_MW)), 2)
    assert [x.outcome for x in second.intervals] == ["unchanged", "feasible"]
    assert booked_mw(live) == [CAPPING_MW, PAUSING_MW]
    assert list(live.leader.ledger.state.events) == ["day.0.1", "day.2.2"]
    assert live.ask(api.AmendEvent("day.0.1", 1, hold_s=5)).code == "conflict"
    assert live.ask(api.CancelSchedule("day")).state == "cancelled"
    assert not booked_mw(live) and submit(live, asked, 3).code == "conflict"


def test_a_replacement_in_mid_interval_leaves_no_hole_and_each_part_has_its_verdict(live):
    asked = intervals(live, [CAPPING_MW, PAUSING_MW], 30, 45)
    submit(live, asked)
    live.wait(80)
    view = submit(live, (asked[0], replace(asked[1], limit_mw=CAPPING_MW)), 1)
    assert [x.outcome for x in view.intervals] == ["passed", "feasible"]
    _, old, new = view.booked
    assert (old.since, old.until, new.until) == (asked[1].start, new.since, asked[1].end)
    live.wait(70)
    view = live.ask(api.GetSchedule("day"))
    assert (view.state, view.verdict) == ("ended", "kept") and "3 kept" in page(view)
    for each in view.booked:
        power_mw = live.window_mw(each.since, each.until)
        assert power_mw.max() <= 1.03 * each.target_mw
        assert each.mean_mw == pytest.approx(power_mw.mean(), rel=0.03)
    assert live.window_mw(new.since, new.until).max() > 1.3 * PAUSING_MW


def test_a_leader_that_dies_at_any_step_of_a_replacement_leaves_the_old_or_the_new(live):
    old_mw = [CAPPING_MW] * (2 * schedule_desk.INTERVALS_A_STEP)
    submit(live, intervals(live, old_mw))
    for revision, stage in enumerate(("trial", "entry", "appended"), start=1):
        new_mw, leader = [mw - 0.001 for mw in old_mw], live.cluster.leader()
        live.send(api.SubmitSchedule(ScheduleRequest("day", intervals(live, new_mw), revision)))
        while not any(getattr(x, stage) for x in live.leader.schedule_desk._submitted):
            live.wait(0.0002)
        live.wait(0.002 * (stage == "appended"))
        leader.kill()
        for _ in range(400):
            live.wait(0.01)
            for other in (x for x in live.cluster.controllers if x.alive):
                logged_mw = [x.request.limit_mw for x in other.core.ledger.open_events.values()]
                assert logged_mw in (old_mw, new_mw)
        leader.revive()
        live.wait(3)
        assert booked_mw(live) == pytest.approx(new_mw)
        old_mw = new_mw


def test_its_drops_add_to_another_programmes_even_one_accepted_while_it_is_judged(live):
    asked = intervals(live, [0.01] * 24, kind="drop_mw")
    live.send(api.SubmitSchedule(ScheduleRequest("day", asked, programme="a")))
    live.wait(0.2)
    assert live.event("e", 10, 60, 3700, drop_mw=0.005).stacked_mw == 0
    live.wait(3)
    first, second, *_ = live.ask(api.GetSchedule("day")).booked
    assert first.target_mw == pytest.approx(second.target_mw - 0.005)


def test_a_day_that_is_over_is_an_error_and_leaves_what_was_booked(live):
    submit(live, intervals(live, [CAPPING_MW]))
    assert "check the dates" in submit(live, intervals(live, [PAUSING_MW], -86_400), 1).message
    assert booked_mw(live) == [CAPPING_MW]


def test_refusals_are_forgotten_in_the_end_and_never_push_out_a_promise(live, monkeypatch):
    monkeypatch.setattr(schedule_book, "KEPT_ASKED", 2)
    submit(live, intervals(live, [CAPPING_MW] * 3))
    for name in "abcd":
        submit(live, intervals(live, [TOO_LOW_MW]), name=name)
    assert [x.id for x in live.ask(api.ListSchedules()).items] == ["day", "d", "c"]
    state = live.leader.ledger.state
    assert Ledger(decode(encode(state))).state.schedules == state.schedules


def test_a_fleet_says_that_it_takes_none():
    fleet = LiveFleet(weights=(1,))
    assert "a fleet takes no schedules" in submit(fleet, intervals(fleet, [CAPPING_MW])).message


def test_a_report_has_the_intervals_that_one_answer_leaves_out(live, monkeypatch):
    booked = submit(live, intervals(live, [CAPPING_MW, PAUSING_MW] * 4)).booked
    monkeypatch.setattr(schedule_views, "SHOWN_INTERVALS", 3)
    view = live.ask(api.GetSchedule("day"))
    assert (view.booked, view.earlier) == (booked[-3:], 5)

    class Asking(AsyncClient):
        def __init__(self):
            pass

        async def _view(self, request, kind):
            return live.ask(request)

    whole = asyncio.run(Asking().schedule("day", whole=True))
    assert (whole.booked, whole.earlier) == (booked, 0)
