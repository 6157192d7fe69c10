"""With no lease a server is at its safe cap or paused, whatever its device does."""

from itertools import count

import pytest

from tests.agent.fakes import KIND, Bench, Machine
from wattlease.agent.capping import REASSERT_S
from wattlease.model import leases
from wattlease.model.ports import DeviceError

STATED_S = 12.25
"""From the last lease until a server that cannot be capped has paused its job."""


class Failing(Machine):
    """From some call on, its device gives errors, hangs, or repeats its last reading."""

    def __init__(self, **given):
        super().__init__(**given)
        self.fault, self.calls, self.fails_at, self.last_w = None, count(), 0, 0

    def failing(self):
        return self.fault if next(self.calls) >= self.fails_at else None

    def set_cap(self, cap_w):
        if (fault := self.failing()) == "error":
            raise DeviceError("503")
        if fault != "silence":
            super().set_cap(cap_w)

    def read_w(self):
        if (fault := self.failing()) in ("error", "silence"):
            raise DeviceError("no reading")
        self.last_w = self.last_w if fault == "stale" else super().read_w()
        return self.last_w

    def fail(self, fault, after=0):
        self.fault, self.calls, self.fails_at = fault, count(), after

    @property
    def safe(self):
        return Machine.read_w(self) <= KIND.leaseless_cap_w


def hold(bench, seconds, **lease):
    for _ in range(int(seconds)):
        bench.grant(rise=True, **lease)
        bench.wait(1)


def leased(machine):
    bench = Bench(machine)
    hold(bench, 5)
    assert machine.cap_w == KIND.peak_w
    bench.grant()
    return bench


@pytest.mark.parametrize("after", range(12))
@pytest.mark.parametrize("fault", ["error", "silence", "stale"])
@pytest.mark.parametrize("by", ["agent", "restarted agent", "guard"])
def test_a_fault_at_any_call_leaves_the_server_safe_and_it_recovers(by, fault, after):
    bench = leased(machine := Failing())
    machine.fail(fault, after)
    if by == "guard":
        guard, until = machine.guard(), bench.now + STATED_S
        while (now := max(bench.now, guard.wake_at)) <= until:
            guard.tick(now)
    else:
        bench = bench if by == "agent" else Bench(machine)
        bench.wait(STATED_S)
    assert machine.safe
    bench.wait(60)
    machine.fail(None)
    hold(bench, 10, cap_w=KIND.min_cap_w)
    hold(bench, 10)
    assert not bench.report.flags & (leases.STUCK | leases.BLIND | leases.OVER_CAP)
    assert bench.report.draw_w == 900


def test_a_server_is_not_stuck_once_its_bmc_is_back():
    bench = leased(machine := Failing())
    machine.fail("error")
    hold(bench, REASSERT_S + 15)
    assert bench.report.flags & leases.STUCK and bench.report.draw_w == 0
    machine.fail(None)
    hold(bench, 10)
    assert not bench.report.flags & (leases.STUCK | leases.BLIND)


def test_a_swinging_job_does_not_hide_a_stuck_cap():
    bench = leased(machine := Machine())
    steady = machine.read_w
    machine.ignoring, machine.read_w = 999, lambda: steady() if bench.now % 8 < 4 else 300
    bench.wait(30)
    assert machine.rank.paused


@pytest.mark.parametrize("rise", ["a start", "a raise"])
def test_a_reading_that_should_have_moved_and_did_not_is_no_reading(rise):
    machine = Failing(running=rise == "a raise")
    hold(bench := Bench(machine), 5, cap_w=KIND.min_cap_w)
    machine.fail("stale")
    hold(bench, 15, tasks=[bench.start(9)] if rise == "a start" else [])
    assert Machine.read_w(machine) == 900
    assert bench.report.flags & leases.BLIND
    machine.fail(None)
    hold(bench, 5)
    assert not bench.report.flags & leases.BLIND


@pytest.mark.parametrize("frozen", [True, False])
def test_a_restarted_agent_doubts_a_running_jobs_low_reading_until_it_moves(frozen):
    machine = Failing()
    machine.last_w, machine.cap_w = KIND.idle_w, KIND.min_cap_w
    machine.fail("stale" if frozen else None)
    hold(bench := Bench(machine), 15, cap_w=KIND.min_cap_w)
    assert bool(bench.report.flags & leases.BLIND) == frozen
    machine.fail(None)
    hold(bench, 5, cap_w=KIND.min_cap_w)
    assert not bench.report.flags & leases.BLIND


def test_a_cap_is_set_before_a_pause_that_the_disk_fails():
    def pause():
        raise OSError("Read-only file system")

    bench = leased(machine := Machine())
    machine.pause = pause
    with pytest.raises(OSError):
        bench.grant(KIND.min_cap_w, run=False)
    assert machine.cap_w == KIND.min_cap_w


def test_progress_in_a_tiny_unit_is_no_speed():
    bench = leased(machine := Machine())
    for _ in range(60):
        machine.rank.progress_s += 2e9
        hold(bench, 1)
    assert {report.speed for report in bench.reports} == {-1.0}
