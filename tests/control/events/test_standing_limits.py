"""Standing limits on a small simulated site: admitted once, obeyed, and judged."""

from datetime import timedelta

import pytest
from msgspec.structs import replace

from tests.control.events.test_reserves import book as book_reserve
from tests.control.events.test_reserves import highest_mw, kill_controllers
from tests.control.live import DAY_S, LiveSite
from wattlease.model import api
from wattlease.model.standing import ADAPTER_SILENT_S, MAX_AT_ONCE, StandingLimitRequest
from wattlease_lab.scenario.schema import JobGroup

DEADLINE_S = 4


def loaded_site(**tables):
    site = LiveSite(20, changeable=True, **tables)
    site.wait(0.2)
    site.load_mw = site.power_mw()
    return site


@pytest.fixture
def live():
    return loaded_site()


def book(live, share=0.7, name="feed", deadline_s=DEADLINE_S, **terms):
    request = StandingLimitRequest(name, share * live.load_mw, deadline_s, **terms)
    return live.ask(api.BookStandingLimit(request))


def book_lowest(live, **terms):
    refusal = book(live, 0.01, "feed?", **terms)
    taken = book(live, refusal.feasible_floor_mw / live.load_mw, **terms)
    assert (refusal.result, taken.result) == ("refused", "accepted"), taken.reason
    return taken.request.floor_mw / live.load_mw


def limit(live, number, share, **terms):
    return api.SetLimit("feed", number, share and share * live.load_mw, **terms)


def send(live, number, share, **terms):
    return live.ask(limit(live, number, share, **terms))


def shown(live):
    return live.ask(api.GetStandingLimit("feed"))


def assert_held(live, share, for_s=5):
    assert 0.85 * share < highest_mw(live, for_s) / live.load_mw <= 1.03 * share


def test_the_lowest_floor_on_offer_is_met_in_time_through_a_failover(live):
    floor = book_lowest(live)
    live.cluster.leader().kill()
    sent_at = live.world.calendar()
    receipt = live.ask(api.SetLimit("feed", 1, shown_floor := floor * live.load_mw + 1e-9, sent_at))
    assert (receipt.result, receipt.latest.firm_mw) == ("accepted", pytest.approx(shown_floor))
    assert (receipt.latest.due - sent_at).total_seconds() == pytest.approx(DEADLINE_S, abs=0.01)
    live.wait(live.seconds(receipt.latest.due) - live.world.t_s)
    assert_held(live, floor, 12)
    assert (shown(live).verdict, shown(live).late) == ("kept", 0)
    assert live.status().target_mw == pytest.approx(shown_floor)


@pytest.mark.parametrize(
    ("deadline_s", "ago_s", "due_s", "late"), [(4, 3.7, 2.9, 1), (4, 3, 1, 0), (60, 3, 57, 0)]
)
def test_a_limit_that_was_long_on_its_way_is_promised_only_for_a_time_that_is_firm(
    live, deadline_s, ago_s, due_s, late
):
    book(live, deadline_s=deadline_s)
    latest = send(live, 1, 0.8, sent_at=live.world.calendar(-ago_s)).latest
    assert (latest.due - latest.taken_at).total_seconds() == pytest.approx(due_s, abs=0.1)
    assert shown(live).late == late
    live.wait(live.seconds(latest.due) - live.world.t_s)
    assert highest_mw(live, 3) <= 1.03 * 0.8 * live.load_mw


@pytest.mark.slow
def test_an_adapter_that_stops_checking_in_is_shown_as_silent_by_every_leader(live):
    def silent():
        return [each.adapter for each in live.status().standing_limits if each.adapter_silent]

    book(live), book(live, name="by hand")
    for _ in range(3):
        live.ask(api.CheckIn("feed", "DNP3")), live.wait(ADAPTER_SILENT_S / 2)
        assert silent() == []
    live.cluster.leader().kill()
    live.wait(ADAPTER_SILENT_S + 3)
    assert silent() == ["DNP3"]
    assert live.ask(api.CheckIn("feed", None)).adapter is None
    live.wait(ADAPTER_SILENT_S + 1)
    assert silent() == []
    assert live.ask(api.CheckIn("unknown", "DNP3")).code == "not_found"


@pytest.mark.slow
def test_a_reserve_is_whole_under_a_limit_that_throttles_hold_well_under_its_floor():
    live = LiveSite(12, jobs=(JobGroup("work", 12, pause="default"),))
    live.wait(0.2)
    live.load_mw = live.power_mw()
    book_reserve(live, "r", mw := 0.2 * live.load_mw, deadline_s=8)
    send(live, 1, book_lowest(live, deadline_s=5) + 1e-9), live.wait(14)
    before_mw = live.window_mw(live.world.calendar(-10), live.world.calendar()).mean()
    live.ask(api.CallReserve("r", "call")), live.wait(25)
    firing = live.ask(api.GetEvent("r.1"))
    assert before_mw - live.window_mw(firing.due, firing.end).mean() >= mw
    assert firing.verdict == "kept"


def test_a_late_copy_or_a_bad_limit_leaves_what_was_in_force(live):
    book(live)
    send(live, 1, 1.2), send(live, 5, 0.8)
    assert send(live, 1, 1.2).result == "superseded"
    assert send(live, 4, 0.7).result == "superseded"
    assert send(live, 5, 0.8).result == "accepted"
    assert send(live, 5, 0.9).code == "conflict"
    assert "under the floor" in send(live, 6, 0.69).message
    assert live.ask(api.SetLimit("other", 7, 1)).code == "not_found"
    live.wait(DEADLINE_S)
    assert_held(live, 0.8)
    assert (shown(live).taken, shown(live).latest.number) == (2, 5)


def test_of_limits_that_come_together_the_highest_number_stands(live):
    book(live)
    shares = {3: 0.7, 9: 0.9, 4: 1.1, 8: 0.75}
    receipts = live.ask_together([limit(live, *each) for each in shares.items()])
    assert receipts[1].result == "accepted"
    live.wait(15)
    assert_held(live, 0.9)


@pytest.mark.parametrize(("share", "governed"), [(0.7, 0.7), (1.1, 0.85), (None, 0.85)])
def test_before_its_commit_a_limit_may_tighten_but_not_loosen_and_has_no_answer(
    live, share, governed
):
    book(live), send(live, 1, 0.85), live.wait(6)
    leader, now, answers = live.leader, live.cluster.leader().clock.read(), []
    leader.set_limit(limit(live, 2, share), "grid", answers.append, now)
    lowest_w = min(each.target_w for each in leader.commitments.governed(now))
    assert (lowest_w, answers) == (pytest.approx(governed * live.load_mw * 1e6), [])


def test_the_last_limit_stands_through_silence_and_a_restart_of_every_controller(live):
    book(live), send(live, 1, 0.85), live.wait(DEADLINE_S)
    for controller in live.cluster.controllers:
        controller.kill()
        controller.revive()
    assert_held(live, 0.85, 30)
    assert send(live, 2, None).latest.limit_mw is None
    live.wait(20)
    assert live.power_mw() > 0.97 * live.load_mw


@pytest.mark.parametrize("default", [0.75, 0.95])
def test_a_default_takes_over_from_a_silent_sender_until_it_is_back(live, default):
    book(live, default_mw=default * live.load_mw, silence_s=12)
    for number in (1, 2):
        send(live, number, 0.85), live.wait(DEADLINE_S)
        assert_held(live, 0.85, 6)
    assert not shown(live).latest.by_default
    live.wait(2 + DEADLINE_S + 0.3)
    assert shown(live).owed_mw == pytest.approx(default * live.load_mw)
    assert_held(live, default, 8)
    assert send(live, 2, 0.85).result == "superseded"
    assert not send(live, 3, 0.85).latest.by_default
    assert live.ask(api.ListAudit()).items[0].action == "standing limit fell to its default"


def test_a_mandatory_limit_under_the_floor_gets_all_there_is_and_only_the_floor_is_promised(live):
    floor_mw = book(live, 0.8).request.floor_mw
    latest = send(live, 1, 0.0, mandatory=True).latest
    assert (latest.limit_mw, latest.firm_mw) == (0, pytest.approx(floor_mw))
    live.wait(DEADLINE_S)
    assert highest_mw(live, 12) < shown(live).reach_mw < 0.7 * live.load_mw
    assert (shown(live).verdict, live.status().risks) == ("short", [])


def test_it_owes_nothing_outside_its_period_and_then_has_a_final_report(live):
    start, end = live.world.calendar(25), live.world.calendar(40)
    assert book(live, start=start, end=end).state == "booked"
    assert send(live, 1, 0.8).latest.due == start
    assert_held(live, 1, 5)
    live.wait(55)
    assert live.window_mw(start, end).max() <= 1.03 * 0.8 * live.load_mw
    assert live.power_mw() > 0.97 * live.load_mw
    report = live.ask(api.GetLimitReport("feed"))
    view = report.standing
    assert (view.state, view.verdict, view.final) == ("ended", "kept", True)
    assert sum(span.limited_s for span in report.spans) == view.total.limited_s >= 14
    assert "has ended" in send(live, 2, 0.8).message
    assert live.status().standing_limits == []


def test_a_cancel_lifts_the_limit_and_frees_the_claim(live):
    book(live), send(live, 1, 0.7), live.wait(10)
    until = live.world.calendar(3600)
    assert "'feed'" in live.ask(api.StartMaintenance(until)).message
    assert live.ask(api.CancelStandingLimit("feed")).state == "cancelled"
    live.wait(25)
    assert live.power_mw() > 0.97 * live.load_mw and shown(live).final
    assert live.ask(api.StartMaintenance(until)).until == until


def test_switching_control_off_must_name_it_and_cancels_it(live):
    book(live)
    [broken] = live.ask(api.SetControl(False)).breaks
    assert (broken.id, broken.kind, broken.end) == ("feed", "standing limit", None)
    assert live.ask(api.SetControl(False, breaking=("feed",))).applied
    assert shown(live).state == "cancelled"


def test_a_job_that_would_put_the_floor_out_of_reach_waits_and_is_told_why(live):
    live.end_jobs(6), live.wait(15)
    book_lowest(live)
    live.submit("rigid", pause="never"), live.wait(8)
    job = live.ask(api.GetJob("rigid"))
    assert job.state == "queued" and "standing limit feed" in job.why
    live.ask(api.CancelStandingLimit("feed")), live.wait(15)
    assert live.state("rigid") == "running"


def test_it_stands_beside_a_reserve_only_if_that_could_be_given_from_the_floor(live):
    alone_mw = book_reserve(live, "alone?", 99).feasible_mw
    book(live, 0.85)
    beside_mw = book_reserve(live, "beside?", 99).feasible_mw
    assert 0 < beside_mw < alone_mw - 0.15 * live.load_mw
    assert book_reserve(live, "r", beside_mw).result == "accepted"
    refusal = book(live, 0.7, "deeper")
    assert refusal.result == "refused" and "reserve 'r'" in refusal.reason
    assert refusal.feasible_floor_mw == pytest.approx(0.85 * live.load_mw, rel=0.02)
    assert book(live, refusal.feasible_floor_mw / live.load_mw, "again").result == "accepted"


def test_no_parking_is_promised_while_a_limit_may_keep_the_jobs_paused(live):
    def feasible_mw(name):
        return live.event(name, 600, notice_s=DAY_S, drop_mw=99).feasible_mw

    parked_mw = feasible_mw("alone?")
    book_lowest(live)
    assert feasible_mw("beside?") < parked_mw - 0.1 * live.load_mw
    live.ask(api.CancelStandingLimit("feed"))
    live.take_offer("parked", 600, notice_s=DAY_S)
    assert "event 'parked'" in book(live, 0.6, "late").reason


def test_where_it_overlaps_an_event_the_lower_figure_rules(live):
    book(live), send(live, 1, 0.9)
    assert live.event("feed", DEADLINE_S, 40, limit_mw=0.8 * live.load_mw).result == "accepted"
    live.wait(DEADLINE_S)
    assert_held(live, 0.8)
    send(live, 2, 0.7), live.wait(DEADLINE_S)
    assert_held(live, 0.7)
    send(live, 3, None)
    assert_held(live, 0.8, 15)


def test_one_for_a_hall_holds_only_that_hall():
    live = loaded_site(layout={"halls": 2})
    hall_mw, other_mw = (each_w / 1e6 for each_w in live.cluster.samples[-1].halls_w[:2])
    share = 0.8 * hall_mw / live.load_mw
    assert book(live, share, hall="0").result == "accepted"
    send(live, 1, share), live.wait(12)
    now_w = live.cluster.samples[-1].halls_w
    assert now_w[0] / 1e6 <= 1.03 * 0.8 * hall_mw and now_w[1] / 1e6 > 0.95 * other_mw
    assert shown(live).verdict == "kept"


@pytest.mark.parametrize("by_s", [-3600, 3600])
def test_a_step_of_every_calendar_lifts_no_limit_and_is_not_called_kept(live, by_s):
    book(live), send(live, 1, 0.8), live.wait(12)
    live.world.skip(by_s)
    assert_held(live, 0.8, 20)
    assert shown(live).verdict == "unknown"
    assert live.ask(api.GetLimitReport("feed")).spans[-1].verdict == "kept"


def test_bad_bookings_get_clear_errors(live):
    now, first = live.world.calendar(), book(live)
    assert "already passed" in book(live, name="past", end=now - timedelta(seconds=5)).message
    assert "within a year" in book(live, name="far", start=now + timedelta(days=400)).message
    assert "leave it out" in book(live, name="ever", end=now.replace(year=9999, day=1)).message
    assert "no hall" in book(live, name="nowhere", hall="x").message
    assert book(live, 0.8).code == "conflict"
    assert replace(book(live), reach_mw=None) == replace(first, reach_mw=None)
    answers = [book(live, name=f"more {number}") for number in range(MAX_AT_ONCE)]
    assert (answers[-2].result, answers[-1].code) == ("accepted", "over_limit")


def test_relays_meet_a_limit_with_a_long_deadline_when_every_controller_is_dead(live):
    floor = book_lowest(live, deadline_s=60) + 1e-6
    send(live, 1, floor), live.wait(20)
    assert live.power_mw() > 0.97 * live.load_mw
    kill_controllers(live), live.wait(40)
    assert highest_mw(live, 10) <= 1.03 * floor * live.load_mw


def test_a_site_can_be_changed_under_a_limit_that_never_stops_falling(live):
    book(live)
    calm = []
    for number in range(1, 6):
        send(live, number, 1 - 0.03 * number), live.wait(1.9)
        calm.append(live.leader.is_calm(live.cluster.leader().clock.read()))
    assert any(calm)
    assert live.apply(storage_gb_per_s=123).refusals == []
    live.wait(DEADLINE_S - 1.9)
    assert_held(live, 0.85)


def test_a_limit_that_the_site_cannot_follow_is_at_risk_and_never_called_kept(live):
    floor = book_lowest(live) + 1e-6
    live.cluster.network.cut.update(server.name for server in live.cluster.servers[:7])
    live.wait(12)
    assert "too low" in live.status().risks[0].why
    assert send(live, 1, floor).result == "accepted"
    live.wait(20)
    assert live.power_mw() > 1.03 * floor * live.load_mw
    assert shown(live).verdict in ("missed", "unknown") and shown(live).evidence
    [stated] = live.ask(api.GetStatement(f"{live.world.calendar():%Y-%m}")).standing_limits
    assert stated.month.verdict == shown(live).verdict
