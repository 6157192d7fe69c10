from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.known.marks import known, require, setting_up
from tests.lab.backends.simulated.sites import GPU, WORK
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


@known("a limit caps every job at its known peak, which a capped job cannot show to be higher")
def test_a_job_at_full_speed_may_grow_under_a_limit_that_is_far_over_the_load():
    live = LiveSite(1, jobs=(JobGroup("work", 0),))
    live.submit("urgent", full_speed=True)
    live.wait(25)
    require(live.event("e", 10, hold_s=60, limit_mw=1).result == "accepted", "it was refused")
    live.wait(12)
    live.cluster.plant.physics.load(0, replace(WORK, busy_w=GPU.peak_w), 0.0)
    live.wait(30)
    assert live.power_mw() * 1e6 > 0.95 * GPU.peak_w


@known("with little time left, any excess in the worst case is taken from it")
def test_a_job_at_full_speed_is_not_capped_as_the_whole_offer_is_taken_with_no_fault():
    live = LiveSite(12, jobs=(JobGroup("work", 8, pause="default"),))
    live.submit("urgent", servers=4, full_speed=True)
    live.wait(15)
    urgent, caps_w = live.snapshot().allocations.full_speed, []
    with setting_up():
        assert urgent.sum() == 4
        live.take_offer("e", 3, hold_s=8)
    for _ in range(18):
        caps_w.append(live.snapshot().cap_w[urgent].min())
        live.wait(0.5)
    assert min(caps_w) > 0.99 * WORK.busy_w
