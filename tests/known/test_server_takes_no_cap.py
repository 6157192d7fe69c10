from tests.agent.fakes import Bench, Machine
from tests.agent.test_device_faults import hold
from tests.known.marks import known, require
from wattlease.model import leases
from wattlease.model.timing import Timing


@known("neither the device nor the job gives anything to act on")
def test_a_server_that_takes_no_cap_and_may_not_pause_its_job_is_lowered_without_a_lease():
    hold(bench := Bench(machine := Machine(pausable=False)), 5)
    leased_w, machine.ignoring = machine.read_w(), 10**9
    bench.wait(10 * Timing().lease_s)
    require(bench.report.flags & leases.STUCK, "it does not say that it is stuck")
    assert machine.off or machine.read_w() < leased_w


@known("each new agent keeps the guard off, and counts the failed caps from nothing")
def test_a_server_that_takes_no_cap_pauses_its_job_though_its_agent_keeps_restarting():
    machine, now = Machine(), 100.0
    machine.ignoring, guard = 10**9, machine.guard()
    for _ in range(20):
        bench = Bench(machine, now=now)
        for _ in range(4):
            guard.tick(now := bench.now)
            bench.wait(0.5)
    require(machine.cap_w == 1000, "a cap was taken")
    assert machine.rank.paused
