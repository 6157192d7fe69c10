"""Servers on which something runs that is no job of the ledger's."""

from tests.control.live import LiveSite
from wattlease_lab.scenario.schema import JobGroup, JobProfile


def test_no_job_is_put_on_stray_load_that_is_quiet_for_a_moment():
    """Between 1.5 and 3.5 kW, where a server counts as taken from about 2 kW."""
    phased = JobProfile("work", "gpu", 2500, 0.5, swing=0.4, swing_period_s=10)
    live = LiveSite(4, workloads=(phased,), jobs=(JobGroup("work", 4, registered=False),))
    live.submit("j")
    for _ in range(6):
        live.wait(5)
        (leader := live.cluster.leader()).kill()
        live.wait(2)
        leader.revive()
    assert live.state("j") == "queued"
