from tests.agent.fakes import Bench, Machine
from tests.agent.test_device_faults import STATED_S, hold
from tests.known.marks import known, require
from wattlease.model import leases
from wattlease.model.ports import DeviceError
from wattlease.model.timing import Timing


@known("neither the device nor the job gives anything to act on")
def test_a_server_that_takes_no_cap_and_may_not_pause_its_job_is_lowered_without_a_lease():
    hold(bench := Bench(machine := Machine(pausable=False)), 5)
    leased_w, machine.ignoring = machine.read_w(), 10**9
    bench.wait(10 * Timing().lease_s)
    require(bench.report.flags & leases.STUCK, "it does not say that it is stuck")
    assert machine.off or machine.read_w() < leased_w


@known("a command that hangs counts as taken, and a reading stands for 5 s")
def test_a_job_is_paused_in_time_though_its_bmc_hangs_in_a_low_phase_as_the_lease_ends():
    hold(bench := Bench(machine := Machine()), 5)
    machine.read_w = lambda: 300
    hold(bench, 2)
    hangs_at, machine.ignoring = bench.now + 3, 10**9

    def read_w():
        if bench.now > hangs_at + 5:
            raise DeviceError("no reading")
        return 300

    machine.read_w = read_w
    bench.wait(STATED_S + 5)
    assert machine.rank.paused
