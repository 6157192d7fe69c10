"""Patterns, stalls and hardware that is worse than rated, against values worked by hand.

The rig's calendar reads 1000 at its start, so PATTERN runs from 0 to 0.5 s, 2 to 2.5 s and so on.
"""

import math
from random import Random

import numpy as np
import pytest
from pytest import approx

from tests.lab.plant.rig import Rig, spec, start
from wattlease.model.slices import Pattern
from wattlease_lab.plant.hardware import Program

PATTERN = Pattern(2.0, 0.5, 0.0)


def sliced(servers=1, pattern=PATTERN, program=None, **truth) -> Rig:
    truth["programs"] = {"flat": Program(**program or {})}
    rig = Rig(spec(servers, pause="slice"), max(2, servers), pattern=pattern, truth=truth)
    rig.lines()
    return rig


def pause_all(rig):
    for server in rig.servers.values():
        server.pause()


def jump(rig, seconds):
    """One step of the plant, however long."""
    rig.now += seconds
    return rig.plant.step(rig.now)


def worked_s(rig):
    return rig.servers[0].scan().progress_s - 10


def failed_at(rig):
    stops = rig.lines("t_s", "why")
    assert all(why == "timeout" for _, why in stops)
    return stops[0][0] if stops else None


def test_a_pause_leaves_the_pattern_running_until_a_resume():
    rig = sliced()
    rig.servers[0].pause()
    rig.plant.agent_died(0)
    draws = [rig.draw_w(after_s) for after_s in (0.5, 0.1, 0.1, 1.3, 0.1, 0.1, 0.4, 0.4)]
    assert draws == approx([900, 500, 100, 100, 500, 900, 500, 100])
    rank = rig.servers[0].scan()
    assert (rank.paused, rank.pausing, rank.pattern) == (True, False, PATTERN)
    rig.servers[0].resume()
    assert [rig.draw_w(0.3) for _ in range(8)] == approx([900] * 8)


def test_a_launch_brings_its_own_pattern_or_none():
    rig = Rig()
    server = rig.servers[0]
    server.launch(start(1, spec(pause="slice"), pattern=Pattern(2.0, 0.5, 1.0)))
    server.pause()
    assert [rig.draw_w(0.9), rig.draw_w(0.5)] == approx([100, 900])
    server.stop("moved")
    server.launch(start(2, spec()))
    server.pause()
    assert server.scan().pattern is None
    assert max(rig.draw_w(0.25) for _ in range(9)) == approx(100)


def test_only_servers_between_slices_count_as_paused():
    rig = sliced(2)
    pause_all(rig)
    samples = [rig.run(0.3), rig.run(0.3)]
    assert [(each.paused_servers, each.work_rate) for each in samples] == [(0, 4), (2, 0)]


@pytest.mark.parametrize("step_s", [0.013, 0.048, 0.7, 9.1])
def test_edges_are_exact_however_the_steps_fall(step_s):
    rig = sliced(resume_cost_s=0.03)
    pause_all(rig)
    for _ in range(int(10.1 / step_s)):
        jump(rig, step_s)
    assert jump(rig, 1010.1 - rig.now).site_w == approx(500 + 100)
    assert worked_s(rig) == approx(0.5 + 4 * 0.47 + 0.07)


def test_a_gang_works_only_while_its_calendars_overlap():
    rig = sliced(8, clock_error_s=0.1)
    errors = [server.calendar() - rig.now for server in rig.servers.values()]
    assert -0.1 <= min(errors) < 0 < max(errors) <= 0.1
    rig.run(1)
    pause_all(rig)
    rig.run(2)
    assert worked_s(rig) == approx(1 + 0.5 - (max(errors) - min(errors)))


def test_a_pattern_follows_a_step_of_the_calendar():
    rig = sliced()
    pause_all(rig)
    rig.run(1)
    rig.board.calendar_ahead_s[0] += 1
    assert rig.draw_w(0.3) == approx(900)


def test_a_paused_server_wants_its_true_draw_and_an_empty_one_idles():
    rig = Rig(spec(), truth={"paused_w": {"box": 300}})
    rig.servers[0].pause()
    assert [rig.draw_w(0.1), rig.draw_w(0.1)] == approx([600, 300])
    rig.servers[0].stop("moved")
    assert [rig.draw_w(0.1), rig.draw_w(0.1)] == approx([200, 100])


def test_a_queue_delays_a_pause_and_a_resume_cancels_it():
    rig = sliced(pattern=None, program={"queue_s": 1.0}, resume_cost_s=0.03)
    rig.servers[0].pause()
    assert rig.run(0.9).paused_servers == 0
    rig.servers[0].resume()
    rig.run(0.5)
    rig.servers[0].pause()
    assert [rig.draw_w(1), rig.draw_w(0.1), rig.draw_w(1)] == approx([900, 500, 100])
    assert worked_s(rig) == approx(2.4)


@pytest.mark.parametrize(("queue_s", "work_s"), [(0.4, 5 * 0.9), (1.5, 10), (3, 10)])
def test_a_queue_lengthens_each_slice(queue_s, work_s):
    rig = sliced(program={"queue_s": queue_s})
    pause_all(rig)
    rig.run(10)
    assert worked_s(rig) == approx(work_s)


def test_fans_follow_late_and_only_the_meter_minds():
    truth = {"tail_share": 0.1, "tail_s": 20}
    rig = Rig(spec(), truth=truth, cap_settle_s=0, meter_lag_s=0)
    assert rig.draw_w(1) == approx(900)
    rig.servers[0].set_cap(300)
    assert rig.draw_w(20) == approx(300 + 60 / math.e)
    assert rig.servers[0].read_w() == approx(300 + 60 / math.e)
    assert (rig.plant.capped_draws()[0], rig.run(0).work_rate) == approx((300, 2 * 0.25**0.5))


def test_a_stall_past_the_timeout_fails_the_whole_gang():
    rig = sliced(2, None, {"timeout_s": 3, "step_s": 0.2})
    rig.run(1)
    rig.servers[1].pause()
    rig.run(3)
    assert failed_at(rig) is None
    rig.run(0.1)
    assert failed_at(rig) == approx(4)
    assert [server.scan().exit_code for server in rig.servers.values()] == [1, 1]


@pytest.mark.parametrize(
    ("pattern", "at_s"),
    [
        (Pattern(2, 0.2, 0), None),
        (Pattern(2, 0.19, 0), 3.19),  # No slice is a whole step.
        (Pattern(3.3, 0.5, 0.1), None),
        (Pattern(3.4, 0.5, 0.4), 3.5),  # The stall lasts 2.9 s and a step.
    ],
)
def test_a_stall_ends_only_after_a_whole_step(pattern, at_s):
    rig = sliced(pattern=pattern, program={"timeout_s": 3, "step_s": 0.2}, resume_cost_s=0.1)
    pause_all(rig)
    rig.run(30)
    assert failed_at(rig) == (at_s and approx(at_s))


@pytest.mark.parametrize(("run_s", "at_s"), [(0.4, None), (0.39, 19.9)])
def test_too_small_a_share_of_any_twenty_seconds_fails_a_job(run_s, at_s):
    """Ten slices of 0.39 s fall 0.1 s short, which the time before the pause makes up at first."""
    rig = sliced(pattern=Pattern(2, run_s, 0), program={"least_run": 0.2})
    pause_all(rig)
    rig.run(60)
    assert failed_at(rig) == (at_s and approx(at_s))


def test_a_timeout_while_the_site_comes_up_is_on_record():
    rig = sliced(pattern=None, program={"timeout_s": 3})
    rig.plant._instances._began_at = None
    pause_all(rig)
    rig.run(4)
    rig.plant.begin(rig.now)
    assert rig.lines("t_s", "why") == [(0, None), (0, "timeout")]


def by_the_millisecond(orders, errors, pattern, program, ticks):
    """The work done and the time of failure, from the rules as they are worded."""
    together = np.ones(ticks, bool)
    for own, error_s in zip(orders, errors, strict=True):
        t_s = (np.arange(ticks) + 0.5) / 1000
        told = np.searchsorted(own, t_s) % 2 == 1
        told &= (1000 + t_s + error_s - pattern.phase_s) % pattern.period_s >= pattern.run_s
        together &= streak(told) <= program["queue_s"] * 1000
    running = streak(together)
    stalled = np.zeros(ticks, bool)
    if not together.all():
        stalled = (running <= program["step_s"] * 1000) & (np.arange(ticks) >= together.argmin())
    ran = np.cumsum(np.concatenate([np.ones(20_000), together]))
    fails = streak(stalled) > program["timeout_s"] * 1000
    fails |= ran[20_000:] - ran[:-20_000] < program["least_run"] * 20_000
    working = (running > 30) | (running > np.arange(ticks))
    return working.sum() / 1000, fails.argmax() / 1000 if fails.any() else None


def streak(flags):
    count = np.cumsum(flags)
    return count - np.maximum.accumulate(np.where(flags, 0, count))


@pytest.mark.parametrize("seed", range(40))
def test_random_orders_agree_with_a_count_by_the_millisecond(seed):
    rng = Random(seed)
    pattern = Pattern(2.2, rng.uniform(0.15, 0.7), rng.uniform(0, 2.2))
    program = {"timeout_s": rng.uniform(3, 9), "step_s": 0.2, "least_run": rng.choice((0, 0.2))}
    program["queue_s"] = rng.choice((0, 0, 0.1, 0.4))
    rig = sliced(3, pattern, program, clock_error_s=0.05, resume_cost_s=0.03)
    orders = [[], [], []]
    while rig.now < 1040:
        rig.now += rng.uniform(0.01, 0.15)
        if rng.random() < 0.05:
            server = rig.servers[which := rng.randrange(3)]
            (server.resume if server.paused else server.pause)()
            orders[which].append(rig.now - 1000)
        jump(rig, rng.uniform(0, 0.15))
    errors = [server.calendar() - rig.now for server in rig.servers.values()]
    ticks = round((rig.now - 1000) * 1000)
    work_s, at_s = by_the_millisecond(orders, errors, pattern, program, ticks)
    assert failed_at(rig) == (at_s and approx(at_s, abs=0.02))
    assert at_s or worked_s(rig) == approx(work_s, abs=0.02)  # A tick for each slice.
