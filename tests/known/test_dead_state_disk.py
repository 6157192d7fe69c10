import errno
from contextlib import suppress

from tests.agent.fakes import Bench, Machine
from tests.agent.test_device_faults import hold
from tests.known.marks import known, require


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
