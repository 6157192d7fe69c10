from tests.control.live import LiveSite
from tests.known.marks import known, setting_up
from tests.lab.backends.simulated.sites import WORK
from wattlease_lab.scenario.schema import JobGroup


@known("when every other cap is stuck, the event's target comes first")
def test_a_job_at_full_speed_is_never_capped_by_an_event():
    live = LiveSite(8, jobs=(JobGroup("work", 4, pausable=False),))
    live.submit("urgent", servers=4, full_speed=True)
    live.wait(15)
    urgent = live.snapshot().allocations.full_speed
    with setting_up():
        assert urgent.sum() == 4
        live.take_offer("e", 10, hold_s=30, notice_s=20)
    live.cluster.plant.physics.stuck[~urgent] = True
    live.wait(40)
    assert live.snapshot().cap_w[urgent].min() >= WORK.busy_w
