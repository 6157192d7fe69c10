from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.known.marks import known, require
from tests.lab.backends.simulated.sites import GPU, WORK
from wattlease_lab.scenario.schema import JobGroup


@known("a cap at the job's known peak counts as no cap")
def test_a_job_that_outgrows_its_cap_in_an_event_is_not_charged_that_time():
    live = LiveSite(1, jobs=(JobGroup("work", 0),))
    live.submit("job", time_limit_s=60)
    live.wait(25)
    require(live.event("e", 10, hold_s=200, limit_mw=1).result == "accepted", "it was refused")
    live.wait(12)
    physics = live.cluster.plant.physics
    physics.load(0, replace(WORK, busy_w=GPU.peak_w), 0.0)
    live.wait(10)
    held_back = physics.cap_w[0] < 0.95 * GPU.peak_w
    live.wait(40)
    assert not held_back or live.state("job") == "running"
