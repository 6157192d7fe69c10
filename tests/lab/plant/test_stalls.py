"""Stalls, and hardware that is worse than rated, against values worked by hand."""

import math
from random import Random

import numpy as np
import pytest
from pytest import approx

from tests.lab.plant.rig import Rig, spec
from wattlease_lab.plant.hardware import Program


def running(servers=1, program=None, **truth) -> Rig:
    truth["programs"] = {"flat": Program(**program or {})}
    rig = Rig(spec(servers), max(2, servers), truth=truth)
    rig.lines()
    return rig


def pause_all(rig):
    for server in rig.servers.values():
        server.pause()


def jump(rig, seconds):
    """One step of the plant, however long."""
    rig.now += seconds
    return rig.plant.step(rig.now)


def run_in_turns(rig, period_s, run_s, seconds):
    """Server 0 runs for `run_s` of every period, and is paused in between."""
    server = rig.servers[0]
    for _ in range(math.ceil(seconds / period_s)):
        server.resume()
        jump(rig, run_s)
        server.pause()
        jump(rig, period_s - run_s)


def worked_s(rig):
    return rig.servers[0].scan().progress_s - 10


def failed_at(rig):
    stops = rig.lines("t_s", "why")
    assert all(why == "timeout" for _, why in stops)
    return stops[0][0] if stops else None


def test_each_resume_costs_some_work():
    rig = running(resume_cost_s=0.03)
    run_in_turns(rig, 2, 0.5, 10)
    assert worked_s(rig) == approx(0.5 + 4 * 0.47)


def test_each_servers_calendar_is_off_by_its_own_amount():
    rig = running(8, clock_error_s=0.1)
    errors = [server.calendar() - rig.now for server in rig.servers.values()]
    assert -0.1 <= min(errors) < 0 < max(errors) <= 0.1


def test_a_paused_server_wants_its_true_draw_and_an_empty_one_idles():
    rig = Rig(spec(), truth={"paused_w": {"box": 300}})
    rig.servers[0].pause()
    assert [rig.draw_w(0.1), rig.draw_w(0.1)] == approx([600, 300])
    rig.servers[0].stop("moved")
    assert [rig.draw_w(0.1), rig.draw_w(0.1)] == approx([200, 100])


def test_a_queue_delays_a_pause_and_a_resume_cancels_it():
    rig = running(program={"queue_s": 1.0}, resume_cost_s=0.03)
    rig.servers[0].pause()
    assert rig.run(0.9).paused_servers == 0
    rig.servers[0].resume()
    rig.run(0.5)
    rig.servers[0].pause()
    assert [rig.draw_w(1), rig.draw_w(0.1), rig.draw_w(1)] == approx([900, 500, 100])
    assert worked_s(rig) == approx(2.4)


def test_fans_follow_late_and_only_the_meter_minds():
    truth = {"tail_share": 0.1, "tail_s": 20}
    rig = Rig(spec(), truth=truth, cap_settle_s=0, meter_lag_s=0)
    assert rig.draw_w(1) == approx(900)
    rig.servers[0].set_cap(300)
    assert rig.draw_w(20) == approx(300 + 60 / math.e)
    assert rig.servers[0].read_w() == approx(300 + 60 / math.e)
    assert (rig.plant.capped_draws()[0], rig.run(0).work_rate) == approx((300, 2 * 0.25**0.5))


def test_a_stall_past_the_timeout_fails_the_whole_gang():
    rig = running(2, {"timeout_s": 3, "step_s": 0.2})
    rig.run(1)
    rig.servers[1].pause()
    rig.run(3)
    assert failed_at(rig) is None
    rig.run(0.1)
    assert failed_at(rig) == approx(4)
    assert [server.scan().exit_code for server in rig.servers.values()] == [1, 1]


@pytest.mark.parametrize(
    ("turns", "at_s"),
    [
        ((2, 0.2), None),
        ((2, 0.19), 3.19),  # No turn is a whole step.
        ((3.3, 0.5), None),
        ((3.4, 0.5), 3.5),  # The stall lasts 2.9 s and a step.
    ],
)
def test_a_stall_ends_only_after_a_whole_step(turns, at_s):
    rig = running(program={"timeout_s": 3, "step_s": 0.2}, resume_cost_s=0.1)
    run_in_turns(rig, *turns, 30)
    assert failed_at(rig) == (at_s and approx(at_s))


@pytest.mark.parametrize(("run_s", "at_s"), [(0.4, None), (0.39, 19.9)])
def test_too_small_a_share_of_any_twenty_seconds_fails_a_job(run_s, at_s):
    """Ten turns of 0.39 s fall 0.1 s short, which the time before the pause makes up at first."""
    rig = running(program={"least_run": 0.2})
    run_in_turns(rig, 2, run_s, 60)
    assert failed_at(rig) == (at_s and approx(at_s))


def test_a_timeout_while_the_site_comes_up_is_on_record():
    rig = running(program={"timeout_s": 3})
    rig.plant._instances._began_at = None
    pause_all(rig)
    rig.run(4)
    rig.plant.begin(rig.now)
    assert rig.lines("t_s", "why") == [(0, None), (0, "timeout")]


def by_the_millisecond(orders, program, ticks):
    """The work done and the time of failure, from the rules as they are worded."""
    together = np.ones(ticks, bool)
    for own in orders:
        t_s = (np.arange(ticks) + 0.5) / 1000
        told = np.searchsorted(own, t_s) % 2 == 1
        together &= streak(told) <= program["queue_s"] * 1000
    run_ms = streak(together)
    stalled = np.zeros(ticks, bool)
    if not together.all():
        stalled = (run_ms <= program["step_s"] * 1000) & (np.arange(ticks) >= together.argmin())
    ran = np.cumsum(np.concatenate([np.ones(20_000), together]))
    fails = streak(stalled) > program["timeout_s"] * 1000
    fails |= ran[20_000:] - ran[:-20_000] < program["least_run"] * 20_000
    working = (run_ms > 30) | (run_ms > np.arange(ticks))
    return working.sum() / 1000, fails.argmax() / 1000 if fails.any() else None


def streak(flags):
    count = np.cumsum(flags)
    return count - np.maximum.accumulate(np.where(flags, 0, count))


@pytest.mark.parametrize("seed", range(40))
def test_random_orders_agree_with_a_count_by_the_millisecond(seed):
    rng = Random(seed)
    program = {"timeout_s": rng.uniform(3, 9), "step_s": 0.2, "least_run": rng.choice((0, 0.2))}
    program["queue_s"] = rng.choice((0, 0, 0.1, 0.4))
    rig = running(3, program, resume_cost_s=0.03)
    orders = [[], [], []]
    while rig.now < 1040:
        rig.now += rng.uniform(0.01, 0.15)
        server = rig.servers[which := rng.randrange(3)]
        if rng.random() < (0.3 if server.paused else 0.1):
            (server.resume if server.paused else server.pause)()
            orders[which].append(rig.now - 1000)
        jump(rig, rng.uniform(0, 0.15))
    ticks = round((rig.now - 1000) * 1000)
    work_s, at_s = by_the_millisecond(orders, program, ticks)
    assert failed_at(rig) == (at_s and approx(at_s, abs=0.02))
    assert at_s or worked_s(rig) == approx(work_s, abs=0.02)  # A tick for each stall.
