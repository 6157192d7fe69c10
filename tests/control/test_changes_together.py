"""Changes that come together are judged one after another, each with those before it made."""

from tests.control.live import LiveSite
from wattlease.model import api
from wattlease_lab.scenario.schema import JobGroup


def granted(answers):
    return sum(not isinstance(answer, api.Problem) for answer in answers)


def moves_into_a_booked_hall():
    jobs = (JobGroup("work", 20, pause="default", checkpoint_gb=1),)
    live = LiveSite(40, layout={"halls": 2}, jobs=jobs)
    refusal = live.event("?", 1, hold_s=5, notice_s=30, hall="1", limit_mw=1e-6)
    limit_mw = refusal.baseline_mw - refusal.feasible_mw + 0.003
    assert (
        live.event("e", 1, hold_s=5, notice_s=30, hall="1", limit_mw=limit_mw).result == "accepted"
    )
    return live, [api.MoveJob(x.id, "1") for x in live.ask(api.ListJobs()).items if x.hall == "0"]


def test_moves_do_not_take_more_of_a_booked_halls_room_together_than_in_turn():
    live, moves = moves_into_a_booked_hall()
    in_turn = granted([live.ask(move) for move in moves])
    live, moves = moves_into_a_booked_hall()
    assert 0 < granted(live.ask_together(moves)) == in_turn < len(moves)


def test_drains_leave_a_booking_the_servers_that_it_must_switch_off():
    live = LiveSite(jobs=(JobGroup("work", 4, pausable=False),))
    offer_mw = live.event("?", 10, notice_s=600, limit_mw=1e-6).feasible_mw
    limit_mw = live.status().baseline_mw - offer_mw + 0.003
    assert live.event("e", 10, notice_s=600, limit_mw=limit_mw).result == "accepted"
    idle = [node.name for node in live.ask(api.ListNodes()).items if node.job is None]
    assert 0 < granted(live.ask_together([api.DrainNode(name) for name in idle])) < 5
    assert all(slot.holds for slot in live.schedule().slots)
