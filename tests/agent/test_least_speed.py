"""Nothing on a server takes its job under the level that keeps its least speed."""

from msgspec.structs import replace

from tests.agent.fakes import KIND, Bench, Machine
from wattlease.model.lever import SpeedFloor
from wattlease.model.triggers import Fire, Trigger

LEAST_W = 700


def with_a_floor():
    machine = Machine(pausable=False)
    machine.rank.least_w = LEAST_W
    return machine


def at_its_peak():
    bench = Bench(with_a_floor())
    bench.grant(rise=True)
    assert bench.machine.cap_w == KIND.peak_w
    return bench


def test_an_agent_that_restarts_sets_the_floor():
    assert Bench(with_a_floor()).machine.cap_w == LEAST_W


def test_an_order_stops_at_the_floor():
    bench = at_its_peak()
    bench.grant(KIND.idle_w, run=False)
    assert (bench.machine.cap_w, bench.machine.rank.paused) == (LEAST_W, False)


def test_a_firing_stops_at_the_floor():
    bench = at_its_peak()
    bench.deliver(
        replace(bench.lease(), fire=Fire(pause=True, cap=True, latch=(Trigger(1, 1, 1.0, 0.0),)))
    )
    bench.wait(1)
    assert bench.machine.cap_w == LEAST_W


def test_a_lapse_stops_at_the_floor_until_the_job_has_gone():
    bench = at_its_peak()
    bench.wait(20)
    assert bench.machine.cap_w == LEAST_W
    bench.machine.rank = None
    bench.wait(2)
    assert bench.machine.cap_w == KIND.min_cap_w


def test_the_guard_stops_at_the_floor_until_the_job_has_gone():
    guard = (machine := with_a_floor()).guard()
    guard.tick(100.0)
    assert machine.cap_w == LEAST_W
    machine.rank = None
    guard.tick(guard.wake_at)
    assert machine.cap_w == KIND.min_cap_w


def test_an_empty_server_raises_its_cap_before_the_job_is_launched():
    bench = Bench(Machine(running=False))
    start = replace(bench.start(8), floor=SpeedFloor(LEAST_W, 1.0))
    bench.grant(KIND.min_cap_w, run=False, tasks=[start])
    bench.grant(KIND.min_cap_w, run=False)
    assert (bench.machine.cap_w, bench.machine.launched) == (LEAST_W, [])


def test_a_job_that_already_runs_waits_for_the_leaders_raise():
    bench = Bench(Machine(running=False))
    start = replace(bench.start(8), floor=SpeedFloor(LEAST_W, 1.0))
    adoption = replace(start, spec=replace(start.spec, external="slurm:1"))
    bench.grant(KIND.min_cap_w, tasks=[adoption])
    assert (bench.machine.cap_w, bench.machine.launched) == (KIND.min_cap_w, [8])
