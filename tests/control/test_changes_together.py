"""Changes that come together are judged one after another, each with those before it made."""

from tests.control.live import LiveSite
from wattlease.model import api
from wattlease_lab.scenario.schema import JobGroup


def granted(answers):
    return sum(not isinstance(answer, api.Problem) for answer in answers)


def moves_before_parking():
    jobs = (JobGroup("work", 30, checkpoint_gb=100),)
    live = LiveSite(60, layout={"halls": 3, "storage_gb_per_s": 10}, jobs=jobs)
    live.take_offer("e", 10, notice_s=330, hall="2")
    return live, [api.MoveJob(x.id, "1") for x in live.ask(api.ListJobs()).items if x.hall == "0"]


def test_moves_do_not_take_more_of_a_bookings_storage_together_than_in_turn():
    live, moves = moves_before_parking()
    in_turn = granted([live.ask(move) for move in moves])
    live, moves = moves_before_parking()
    assert 0 < granted(live.ask_together(moves)) == in_turn < len(moves)


def test_drains_leave_a_booking_the_servers_that_it_must_switch_off():
    live = LiveSite(jobs=(JobGroup("work", 4, pausable=False),))
    offer_mw = live.event("?", 10, notice_s=600, limit_mw=1e-6).feasible_mw
    limit_mw = live.status().baseline_mw - offer_mw + 0.003
    assert live.event("e", 10, notice_s=600, limit_mw=limit_mw).result == "accepted"
    idle = [node.name for node in live.ask(api.ListNodes()).items if node.job is None]
    assert 0 < granted(live.ask_together([api.DrainNode(name) for name in idle])) < 5
    assert all(slot.holds for slot in live.agenda().slots)
