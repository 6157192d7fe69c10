"""What the guard does with a job's throttle once the agent has gone."""

from statistics import mean

import pytest
from msgspec.structs import replace
from pytest import approx

from tests.agent.fakes import KIND
from tests.agent.lever_bench import ALWAYS, LeverBench, ThrottledMachine
from wattlease.agent.guard import tend_job
from wattlease.model import lever


def tended(least_share, stuck, share=1.0):
    machine = ThrottledMachine(least_share)
    machine.throttle.asked = share
    tend_job(machine, stuck, machine.throttle)
    return machine.throttle.asked, machine.rank.paused


@pytest.mark.parametrize("least_share", [lever.LEAST_SHARE, lever.LEAST_RUN, 0.603, 1.0])
def test_a_job_whose_server_takes_no_cap_is_slowed_as_far_as_it_allows(least_share):
    assert tended(least_share, stuck=True) == (least_share, least_share == lever.LEAST_SHARE)


@pytest.mark.parametrize("share", [0.25, 0.5, 1.0])
def test_a_job_whose_cap_works_is_left_as_it_is(share):
    assert tended(lever.LEAST_RUN, stuck=False, share=share) == (share, False)


@pytest.mark.parametrize("stuck", [False, True])
@pytest.mark.parametrize(("share", "then"), [(0.1, 0.13), (0.2, 0.2125), (0.245, 0.25)])
def test_a_dip_is_ended_in_small_steps_and_never_past_the_floor(stuck, share, then):
    assert tended(lever.LEAST_RUN, stuck, share) == (approx(then), False)


def test_an_empty_server_is_left_alone():
    machine = ThrottledMachine()
    machine.rank = None
    tend_job(machine, True, machine.throttle)
    assert machine.throttle.commands == []


def test_a_job_is_frozen_though_its_throttle_is_broken_or_missing():
    broken, missing = (ThrottledMachine(lever.LEAST_SHARE) for _ in range(2))
    broken.throttle.broken = True
    tend_job(broken, True, broken.throttle)
    tend_job(missing, True)
    assert broken.rank.paused and missing.rank.paused


def test_the_guard_repeats_a_throttle_that_was_ignored():
    bench = LeverBench()
    bench.machine.ignoring, bench.throttle.ignoring = ALWAYS, 3
    bench.leave_to_the_guard(15)
    assert bench.machine.share == approx(0.25)


@pytest.mark.parametrize("min_cap_w", [400, 600])
def test_a_job_whose_agent_dies_in_a_whole_dip_still_runs_for_a_fifth_of_the_time(min_cap_w):
    bench = LeverBench(dip_factor=(min_cap_w - 100) / 900, kind=replace(KIND, min_cap_w=min_cap_w))
    began = bench.order(0)
    bench.leave_to_the_guard(20.2)
    assert bench.machine.share == approx(0.25)
    assert mean(bench.shares(began + 0.2)) >= 0.2


def test_an_agent_that_wakes_after_the_guard_has_ended_its_dip_does_not_dip_again():
    bench = LeverBench(dip_factor=0.4)
    bench.order(175)
    bench.leave_to_the_guard(15)
    woke = bench.now
    bench.wait(10)
    assert bench.shares(woke) == approx([0.25] * 1001)
