"""The agent and the guard together, as the state disk and the device fail at each of their calls.

Time is virtual. An agent that meets a disk's error dies, and one that meets a hang stands still.
"""

import errno
from contextlib import suppress
from itertools import count
from math import inf
from types import SimpleNamespace

import pytest

from tests.agent.fakes import KIND, Bench, Machine
from tests.agent.test_device_faults import STATED_S, hold
from tests.daemons.rig import small_site
from wattlease.agent.guard import Guard
from wattlease.daemons import guard as guard_module
from wattlease.model import leases
from wattlease.model.ports import DeviceError
from wattlease.model.timing import Ratings, Timing

SITE = small_site().part_for("n0")
STEP_S = 0.125
FRESH_S = 5.0
"""For so long a silent device's last reading is still given."""
DISK_CALLS, DEVICE_CALLS = 16, 16
"""More than the agent makes of each from its last lease until it has paused its job."""


class HangError(Exception):
    pass


class InlineSidetrack:
    def __init__(self, _):
        pass

    def start(self, work, wait_s=0):
        with suppress(OSError, HangError):
            work()


class Fault:
    def __init__(self, server, kind=None, after=0):
        self._server, self._kind, self._left = server, kind, count(after, -1)
        self.began_at = None

    def meet(self):
        if self._kind is None or next(self._left) > 0:
            return None
        self.began_at = self.began_at or self._server.now()
        return self._kind


class Server(Machine):
    """Its job is in a low phase until the device falls silent, so the last reading misleads."""

    def __init__(self, pausable=True):
        super().__init__(pausable=pausable)
        self.low_w = inf
        self.now, self.last_w, self.pending = lambda: 0.0, 0, False
        self.disk = self.device = Fault(self)

    def _touch_disk(self):
        """A pause writes nothing there, so only a disk that cannot be read is in its way."""
        fault = self.disk.meet()
        if fault == "hung":
            raise HangError
        if fault == "EIO":
            raise OSError(errno.EIO, fault)

    def scan(self):
        self._touch_disk()
        return super().scan()

    def pause(self, paused=True):
        self._touch_disk()  # The agent looks for the rank's record there first.
        self.rank.paused = paused

    def resume(self):
        self.pause(False)

    def pause_in_memory(self):
        self.rank.paused = self.rank.pausable

    def set_cap(self, cap_w):
        fault = self.device.meet()
        self.pending = fault in ("error", "silence")
        if fault == "error":
            raise DeviceError("503")
        if fault != "silence":
            super().set_cap(cap_w)

    def cap_pending(self):
        return self.pending

    def read_w(self):
        fault = self.device.meet()
        if fault == "error" or (fault == "silence" and self.now() > self.device.began_at + FRESH_S):
            raise DeviceError("no reading")
        if fault is None:
            self.last_w = min(super().read_w(), self.low_w)
        return self.last_w

    @property
    def safe(self):
        return Machine.read_w(self) <= KIND.leaseless_cap_w


class Daemons:
    def __init__(self, server):
        self.server, self.bench = server, Bench(server)
        hold(self.bench, 5)
        self.bench.grant()
        self.now = self.upset_at = self.bench.now
        server.now, self.down_until = lambda: self.now, 0.0
        no_file = SimpleNamespace(read=lambda: None)
        disk = guard_module.GuardDisk(SITE, no_file, lambda: server, server.pause_in_memory)
        self.guard = Guard(KIND, Ratings(), Timing(), server, disk.tend, server)

    def step(self, restarts):
        self.now += STEP_S
        try:
            if self.bench is None and self.now >= self.down_until:
                self.bench = Bench(self.server, now=self.now, first_s=0)
            if self.bench:
                self.bench.wait(self.now - self.bench.now)
        except (OSError, HangError) as error:
            if self.down_until == 0:
                self.upset_at = self.now
            self.bench = None
            self.down_until = self.now + 1 if restarts and isinstance(error, OSError) else inf
        if self.now >= self.guard.wake_at:
            self.guard.tick(self.now)


@pytest.fixture(autouse=True)
def no_threads(monkeypatch):
    monkeypatch.setattr(guard_module, "Sidetrack", InlineSidetrack)


def cut_off(server, disk, device, restarts):
    daemons = Daemons(server)
    server.disk, server.device = Fault(server, *disk), Fault(server, *device)
    server.low_w = KIND.min_cap_w / 2 if device[0] == "silence" else inf
    while daemons.now < daemons.upset_at + STATED_S + STEP_S:
        daemons.step(restarts)
    return daemons


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("device", [None, "error", "silence", "stale"])
@pytest.mark.parametrize("disk", [None, "EIO", "hung"])
def test_with_no_lease_a_server_is_safe_in_time_and_it_recovers(disk, device, restarts):
    """The time counts from the last lease, or from the agent's loss if that is later."""
    for disk_call in range(DISK_CALLS if disk else 1):
        for device_call in range(DEVICE_CALLS if device else 1):
            faults = (disk, disk_call), (device, device_call)
            daemons = cut_off(server := Server(), *faults, restarts)
            assert server.safe, faults
            server.disk = server.device = Fault(server)
            server.low_w = inf
            bench = daemons.bench or Bench(server, now=daemons.now)
            hold(bench, 8, cap_w=KIND.min_cap_w)
            hold(bench, 4)
            assert not bench.report.flags & (leases.STUCK | leases.BLIND | leases.OVER_CAP), faults
            assert bench.report.draw_w == 900, faults


@pytest.mark.parametrize("device", ["error", "silence"])
def test_a_server_that_can_neither_cap_nor_pause_says_so(device):
    server = Server(pausable=False)
    daemons = cut_off(server, (None,), (device,), restarts=False)
    assert not server.safe and daemons.bench.report.flags & leases.STUCK
