"""A guard caps whatever the state disk does."""

import errno
import os
import threading
from types import SimpleNamespace

import pytest

from tests.agent.fakes import Machine
from tests.daemons.rig import small_site
from tests.devices.fakes import eventually
from wattlease.daemons.guard import GuardDisk, Guards
from wattlease.daemons.release import HeldError
from wattlease.devices.found_limits import RecordingControl
from wattlease.system.loop import Loop

SITE = small_site().part_for("n0")
(KIND,) = SITE.server_types


class Disk:
    """The assignment's file and the found limits, on a disk that fails until it is mended."""

    def __init__(self, fault):
        self._fault, self.mended = fault, threading.Event()

    def touch(self):
        if self._fault is None:
            self.mended.wait()
        elif not self.mended.is_set():
            raise OSError(self._fault, os.strerror(self._fault))

    read = touch

    @property
    def untouched(self):
        return self.touch() or True

    def record(self, _):
        self.touch()


@pytest.fixture(params=[errno.ENOSPC, errno.EROFS, errno.EIO, None])
def disk(request):
    yield (disk := Disk(request.param))
    disk.mended.set()


def test_a_guard_caps_at_once_and_takes_up_its_job_when_the_disk_is_back(disk):
    machine, site = Machine(), SITE
    machine.cap_w = KIND.peak_w
    tended = GuardDisk(site, disk, lambda: disk.touch() or machine, list)
    Guards(Loop(), site).add_real("n0", machine, tended, machine)
    assert machine.cap_w == KIND.min_cap_w
    disk.mended.set()
    assert eventually(lambda: tended.tend(stuck=True) or machine.rank.paused)


@pytest.mark.parametrize("stuck", [True, False])
def test_a_guard_that_cannot_cap_pauses_its_job_without_the_disk(disk, stuck):
    machine = Machine()
    tended = GuardDisk(SITE, disk, lambda: disk.touch() or machine, machine.pause)
    tended.tend(stuck)
    assert eventually(lambda: machine.rank.paused == stuck)


def test_a_guard_caps_though_no_thread_can_be_started(monkeypatch):
    def refuse(_):
        raise RuntimeError("can't start new thread")

    machine = Machine()
    monkeypatch.setattr(threading.Thread, "start", refuse)
    disk = GuardDisk(SITE, Disk(errno.EIO), lambda: machine, list)
    Guards(Loop(), SITE).add_real("n0", machine, disk, machine)
    assert machine.cap_w == KIND.min_cap_w


def test_the_first_cap_does_without_recording_the_limits(disk):
    caps = []
    RecordingControl(SimpleNamespace(limits=dict, set_cap=caps.append), disk).set_cap(400)
    assert caps == [400]


def test_a_guard_does_not_start_during_a_release():
    def refuse():
        raise HeldError("`wattlease release` is running here")

    with pytest.raises(HeldError):
        GuardDisk(SITE, Disk(errno.EIO), refuse, list)
