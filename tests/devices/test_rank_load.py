"""The load of a calibration, under the real throttle of a job on CPUs."""

import uuid
from contextlib import suppress
from pathlib import Path

import pytest

from tests.devices.fakes import eventually
from wattlease.devices.rank_load import throttled_rank
from wattlease.model.ports import DeviceError
from wattlease.runner import procfs
from wattlease.runner.cpu_cgroups import CpuHierarchy
from wattlease.runner.settings import JobSettings


def pid_of(words):
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with suppress(OSError):
            if path.read_bytes().split(b"\0")[:-1] == [word.encode() for word in words]:
                return int(path.parent.name)
    return None


def quota_of(pid):
    cgroup = CpuHierarchy().cgroup_of(procfs.cgroups(pid))
    return cgroup and cgroup.takes_a_quota() and cgroup.quota_us()


def test_it_is_throttled_and_let_go_and_then_ended():
    def is_held(pid):
        """By a quota, or by slices where this machine gives it none."""
        return (
            quota_of(pid) != free_quota or Path(f"/proc/{pid}/stat").read_text().split()[2] in "TD"
        )

    spinner = ["sh", "-c", "while :; do :; done", uuid.uuid4().hex]
    with throttled_rank(spinner, JobSettings(), "n0") as set_share:
        assert eventually(lambda: pid_of(spinner))
        pid = pid_of(spinner)
        free_quota = quota_of(pid)
        set_share(0.25)
        assert eventually(lambda: is_held(pid))
        set_share(1.0)
        assert eventually(lambda: not is_held(pid))
    assert pid_of(spinner) is None


def test_a_load_that_the_jobs_account_cannot_run_is_named():
    with (
        throttled_rank(["./no-such-load"], JobSettings(), "n0") as set_share,
        pytest.raises(DeviceError, match=r"(?s)did not keep running.*no-such-load"),
    ):
        eventually(lambda: set_share(0.25))
