"""Starts that draw on the allowance get the answers that the gate would have given."""

from math import inf
from random import Random

import pytest

from tests.control.jobs.test_other_scheduler import SLURM, book_with_room, report
from tests.control.live import DAY_S, LiveSite
from wattlease.control.jobs.allowance import PERMIT_S, StartAllowance
from wattlease.model import api
from wattlease_lab.scenario.schema import JobGroup

BOOKED_S = 1000
WATTS = {"light": 1, "heavy": 5}


class Booking:
    """A gate with room for so many watts, of jobs that run into it."""

    def __init__(self, room_w):
        self.room_w, self.asked = room_w, 0
        self.allowance = StartAllowance()

    def cost_w(self, request):
        runs_in = (request.time_limit_s or inf) > BOOKED_S
        return request.servers * WATTS[request.workload] * runs_in

    def gate(self, requests):
        self.asked += 1
        return "booking" if sum(map(self.cost_w, requests)) > self.room_w else None

    def grants(self, request, now, basis=0):
        def longest_s(limit_s):
            return BOOKED_S - PERMIT_S if limit_s <= BOOKED_S - PERMIT_S else inf

        granted = self.allowance.draw(request, basis, now) or not self.allowance.judge(
            request, self.gate, longest_s, basis, now
        )
        self.room_w -= granted * self.cost_w(request)
        return granted


def any_start(rng):
    limit_s = rng.choice((None, rng.uniform(1, 2 * BOOKED_S)))
    return api.ReserveStart(rng.choice(list(WATTS)), rng.choice((1, 1, 1, 2, 8)), "never", limit_s)


@pytest.mark.parametrize("seed", range(5))
def test_every_answer_is_the_gates_as_the_room_runs_out(seed):
    rng, booking = Random(seed), Booking(5000)
    for number in range(2000):
        fits = booking.cost_w(request := any_start(rng)) <= booking.room_w
        assert booking.grants(request, number / 100) == fits
    assert booking.room_w == 0


def test_few_of_many_starts_need_the_gate():
    rng, booking = Random(1), Booking(inf)
    assert all(booking.grants(any_start(rng), number / 100) for number in range(2000))
    assert booking.asked < 60


@pytest.mark.parametrize("change", ["none", "basis", "forgotten", "time"])
def test_permits_end_with_what_they_rest_on(change):
    booking, request = Booking(100), api.ReserveStart("light", 1)
    assert booking.grants(request, 0) and booking.grants(request, 0)
    booking.room_w = 0
    if change == "forgotten":
        booking.allowance.forget()
    granted = booking.grants(request, PERMIT_S * (change == "time"), int(change == "basis"))
    assert granted == (change == "none")


@pytest.fixture
def live():
    live = LiveSite(40, sections=SLURM, jobs=(JobGroup("work", 10),))
    report(live)
    return live


def test_a_burst_of_starts_stops_where_a_booking_would_suffer(live):
    book_with_room(live, 0.04)
    answers = live.ask_together([api.ReserveStart("work", 1)] * 20)
    assert 8 <= sum(answer.granted for answer in answers) < 20
    assert all(slot.covered for slot in live.agenda().slots)


def test_a_booking_voids_the_permits_that_it_did_not_count(live):
    offer = live.event("?", 10, notice_s=DAY_S, drop_mw=99, **live.fixed())
    assert all(x.granted for x in live.ask_together([api.ReserveStart("work", 1)] * 5))
    began_s, limit_mw = live.world.t_s, offer.baseline_mw - offer.feasible_mw
    while live.event(f"e{limit_mw}", 10, notice_s=DAY_S, limit_mw=limit_mw).result != "accepted":
        limit_mw += 0.003
    assert not live.ask(api.ReserveStart("work", 1)).granted
    assert live.world.t_s < began_s + PERMIT_S


@pytest.mark.parametrize("short", [14, 29])
def test_short_starts_that_would_fill_the_free_servers_hide_no_long_one(live, short):
    """Those of the forecast may never come, and those that were granted may end at once."""
    book_with_room(live, 0.01)
    assert all(
        live.ask(api.ReserveStart("work", 1, time_limit_s=120)).granted for _ in range(short)
    )
    assert sum(live.ask(api.ReserveStart("work", 1)).granted for _ in range(8)) == 2
