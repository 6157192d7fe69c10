"""The bound on throttled servers is both true and close, from a second after their orders."""

import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import WORK
from wattlease.control.bounds.acknowledged import confirmed
from wattlease.control.scopes import WHOLE_SITE
from wattlease.model import api
from wattlease.model.reserves import ReserveRequest
from wattlease_lab.scenario.schema import JobGroup

pytestmark = [pytest.mark.full, pytest.mark.virtual]


def test_a_quick_firing_on_throttled_jobs_is_judged_kept():
    live = LiveSite(40, jobs=(JobGroup("work", 40, pause="default"),))
    period = live.world.calendar(3), live.world.calendar(900)
    live.ask(api.BookReserve(ReserveRequest("r", 0.055, *period, 1, 10)))
    live.wait(12)
    live.ask(api.CallReserve("r", "call"))
    live.wait(20)
    [firing] = live.ask(api.GetReserve("r")).firings
    assert firing.verdict == "kept"


@pytest.mark.parametrize("swing", [0.0, 0.2])
def test_the_bound_covers_throttled_servers_whose_caps_are_still_falling(swing):
    jobs = (JobGroup("work", 10, nodes=2, pause="slice"),)
    work = replace(WORK, swing=swing, swing_period_s=3.0)
    live = LiveSite(20, layout={"ramp_mw_per_s": 0.2}, jobs=jobs, workloads=(work,))
    live.take_offer("e", 2)
    plant, falling = live.cluster.plant, 0
    for _ in range(50):
        view = live.snapshot()
        falling += plant.throttles().min() < 1 and live.world.now < plant.physics._caps_settle_at
        high_w, stepped_w = confirmed(view, view.now)[WHOLE_SITE].high_w, plant.draws().sum()
        live.wait(0.05)  # The view lies between two steps of the plant, and power may be falling.
        assert min(stepped_w, plant.draws().sum()) <= high_w
    assert falling > 20
