from tests.control.live import LiveSite
from tests.known.marks import known, require
from wattlease_lab.scenario.schema import JobGroup


@known("the leader looks for jobs to measure only once a second")
def test_a_site_is_not_steady_from_a_jobs_start_until_its_stop_is_measured():
    live = LiveSite(4, jobs=(JobGroup("work", 0),))
    live.submit("new", pause="freeze")
    steady = False
    for _ in range(300):
        steady |= live.state("new") == "running" and live.status().steady
        if live.cluster.samples[-1].paused_servers:
            break
        live.wait(0.05)
    require(live.cluster.samples[-1].paused_servers, "it was never tried")
    assert not steady
