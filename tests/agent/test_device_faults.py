"""With no lease a server is at its safe cap or paused, whatever its device does."""

from itertools import count

import pytest

from tests.agent.fakes import KIND, Bench, Machine
from wattlease.agent.capping import REASSERT_S
from wattlease.devices.bmc_control import SAMPLE_S
from wattlease.devices.power import STALE_SAMPLES
from wattlease.model import leases
from wattlease.model.ports import DeviceError, UnansweredError
from wattlease.model.timing import Timing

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


def test_a_server_that_takes_no_cap_and_may_not_pause_its_job_says_so_and_loses_no_work():
    hold(bench := Bench(machine := Machine(pausable=False)), 5)
    machine.ignoring = 10**9
    bench.wait(10 * Timing().lease_s)
    assert bench.report.flags & leases.STUCK and bench.report.draw_w == 900
    assert not (machine.off or machine.rank.paused)


@pytest.mark.parametrize("life_s", [0.5, 1, 2, 3, 6])
def test_a_server_that_takes_no_cap_pauses_its_job_though_its_agent_keeps_restarting(life_s):
    machine, began, now = Machine(), 100.0, 100.0
    machine.ignoring, guard = 10**9, machine.guard()
    while now < began + STATED_S:
        if (now - began) % life_s == 0:
            bench = Bench(machine, now=now, first_s=0)
        bench.wait(0.25)
        if (now := bench.now) >= guard.wake_at:
            guard.tick(now)
    assert machine.cap_w == 1000 and machine.rank.paused


class SlowBmc(Machine):
    """It serves one request at a time, as `ServerPower`'s thread does, and a cap takes three."""

    def __init__(self, request_s, first_requests):
        super().__init__()
        self.request_s, self.now = request_s, lambda: 100.0
        self.free_at, self.work = 100 + first_requests * request_s, lambda: None
        self.asked = self.pending = self.reading = None

    def serve(self):
        while self.free_at <= self.now():
            self.work()
            if self.asked is not None and self.work != self.take_cap:
                self.taking, self.work = self.asked, self.take_cap
                self.free_at += self.request_s * (1 if self.asked == self.cap_w else 3)
            else:
                self.work = self.take_reading
                self.free_at += self.request_s

    def take_cap(self):
        self.cap_w = self.taking
        if self.taking == self.pending:
            self.asked = self.pending = None

    def take_reading(self):
        self.reading = Machine.read_w(self) - self.free_at / 1000, self.free_at

    def set_cap(self, cap_w):
        self.serve()
        self.asked = self.pending = cap_w

    def cap_pending(self):
        self.serve()
        return self.pending is not None

    def read_w(self):
        self.serve()
        if self.reading is None or self.now() > self.reading[1] + STALE_SAMPLES * SAMPLE_S:
            raise UnansweredError
        return self.reading[0]


@pytest.mark.parametrize("first_requests", [0, 6])
@pytest.mark.parametrize("request_s", [0.2, 1.0, 1.5])
def test_a_slow_bmc_never_reads_stuck_and_is_not_counted_on_meanwhile(request_s, first_requests):
    bench = Bench(machine := SlowBmc(request_s, first_requests), first_s=0)
    machine.now = lambda: bench.now
    bench.wait(1)
    for cap_w in (1000, 400, 700, 500, 1000, 400):
        hold(bench, 21, cap_w=cap_w)
        assert machine.cap_w == cap_w
    assert not any(report.flags & leases.STUCK for report in bench.reports)
    assert all(report.draw_w or report.flags & leases.BLIND for report in bench.reports)
    assert not bench.report.flags & (leases.BLIND | leases.OVER_CAP)
