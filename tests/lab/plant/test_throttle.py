"""The throttle of a simulated server."""

import math
from random import Random

import numpy as np
import pytest
from pytest import approx

from tests.lab.plant.rig import Rig, spec, start
from wattlease.model.ports import DeviceError
from wattlease_lab.plant.hardware import Program


def failed_at(rig):
    return next((t_s for t_s, why in rig.lines("t_s", "why") if why == "timeout"), None)


def test_it_leaves_a_share_of_the_draw_above_idle_and_costs_a_little_more_speed():
    rig = Rig(spec(2))
    rig.servers[0].set_share(0.25)
    sample = rig.run(1)
    assert rig.plant.draws() == approx([100 + 800 / 4, 900])
    assert sample.work_rate == approx(4 * 0.25**1.05)
    assert sample.paused_servers == 0
    assert list(rig.plant.throttles()) == [0.25, 1]


def test_it_multiplies_what_a_cap_leaves():
    rig = Rig(spec())
    rig.servers[0].set_cap(300)
    rig.servers[0].set_share(0.5)
    assert rig.run(3).work_rate == approx(2 * 0.25**0.5 * 0.5**1.05)
    assert rig.draw_w(0) == approx(200)


def test_it_moves_in_a_straight_line_from_where_it_is_and_waits_for_no_queue():
    rig = Rig(spec(), pause_settle_s=0.4, truth={"programs": {"flat": Program(queue_s=5)}})
    rig.servers[0].set_share(0.2)
    assert rig.draw_w(0.2) == approx(100 + 800 * 0.6)
    rig.servers[0].set_share(1)
    assert [rig.draw_w(0.2), rig.draw_w(0.2)] == approx([100 + 800 * 0.8, 900])


def test_it_goes_no_lower_than_a_tenth():
    rig = Rig(spec())
    rig.servers[0].set_share(0.01)
    assert rig.draw_w(1) == approx(180)


@pytest.mark.parametrize("share", [0, 1.1, math.nan])
def test_what_is_no_share_is_refused(share):
    with pytest.raises(DeviceError):
        Rig(spec()).servers[0].set_share(share)


def test_it_outlasts_the_job_and_ends_with_a_boot():
    rig = Rig(spec())
    server = rig.servers[0]
    server.set_share(0.5)
    server.stop("moved")
    rig.run(1)
    server.launch(start(2, spec()))
    assert (rig.draw_w(1), server.share()) == (approx(500), 0.5)
    rig.plant.crash(0, rig.now)
    rig.plant.restore_power(0, rig.now)
    rig.run(6)
    server.launch(start(3, spec()))
    assert (rig.draw_w(1), server.share()) == (approx(900), 1)


def test_a_type_without_one_ignores_it_and_only_the_meter_shows_that():
    rig = Rig(spec(), truth={"without_throttle": frozenset({"box"})})
    server = rig.servers[0]
    server.set_share(0.5)
    assert (rig.draw_w(1), server.share(), server.is_ready()) == (900, 0.5, True)


def test_commands_are_ignored_at_the_stated_rate_and_a_repeat_is_applied():
    rig = Rig(spec(2000), servers=2000, truth={"throttle_fail_rate": 0.2})
    for left in (0.2, 0.04):
        for server in rig.servers.values():
            server.set_share(0.5)
        rig.run(0.5)
        assert np.mean(rig.plant.throttles() == 1) == approx(left, rel=0.3)
    assert rig.plant.ignored_throttles().mean() == approx(0.4, rel=0.1)


def test_its_failures_leave_other_random_draws_as_they_were():
    one, other = (Rig(spec(), meter_noise=0.1, truth={"throttle_fail_rate": 0.5}) for _ in "ab")
    one.servers[0].set_share(1)
    assert one.servers[0].read_w() == other.servers[0].read_w()


def test_a_throttled_server_of_an_unpausable_job_is_counted():
    rig = Rig(spec(2, pause="never"), servers=3)
    for n in (0, 2):
        rig.servers[n].set_share(0.9)
    assert rig.run(0.1).paused_unpausable == 1
    rig.servers[0].set_share(1)
    assert rig.run(0.1).paused_unpausable == 0


@pytest.mark.parametrize(("share", "at_s"), [(0.2, None), (0.1, 16 / 0.9)])
def test_it_is_no_stall_but_a_second_counts_as_the_gangs_least_share(share, at_s):
    rig = Rig(spec(2), truth={"programs": {"flat": Program(timeout_s=3, least_run=0.2)}})
    rig.servers[0].set_share(0.5)
    rig.servers[1].set_share(share)
    rig.run(60)
    assert failed_at(rig) == (at_s and approx(at_s))


@pytest.mark.parametrize("seed", range(20))
def test_random_throttles_and_pauses_fail_a_job_when_a_count_by_the_step_does(seed):
    rng, rig = Random(seed), Rig(spec(), truth={"programs": {"flat": Program(least_run=0.2)}})
    server, counted = rig.servers[0], [1.0] * 400
    while rig.now < 1080:
        server.set_share(rng.choice((0.1, 0.1, 0.15, 0.3, 0.6)))
        (server.pause if rng.random() < 0.1 else server.resume)()
        steps = rng.randrange(1, 60)
        counted += [server.share() * (not server.paused)] * steps
        rig.run(steps / 20)
    short = np.convolve(counted, np.ones(400), "valid") < 0.2 * 400 - 1e-6
    assert failed_at(rig) == (approx(short.argmax() / 20, abs=0.051) if short.any() else None)
