import errno
from contextlib import suppress

from tests.agent.fakes import Bench, Machine
from tests.agent.test_device_faults import hold
from tests.known.marks import known, require
from tests.runner.conftest import yard  # noqa: F401
from tests.runner.test_diskless_pauses import is_paused_and_resumed_on_a_read_only_disk


@known("an agent looks for its job's status on the disk, and dies there")
def test_a_paused_job_is_resumed_on_a_dead_disk():
    def dead():
        raise OSError(errno.EIO, "Input/output error")

    hold(bench := Bench(machine := Machine()), 3, run=False)
    require(machine.rank.paused, "the job was not paused")
    machine.scan = dead
    with suppress(OSError):
        hold(bench, 3)
    assert not machine.rank.paused


@known("such a job reads its pause on the disk, where 0.4.0 must still be able to set it")
def test_a_job_between_steps_is_paused_on_a_read_only_disk_during_an_upgrade(yard, monkeypatch):  # noqa: F811
    assert is_paused_and_resumed_on_a_read_only_disk(yard, monkeypatch, in_use=4)
