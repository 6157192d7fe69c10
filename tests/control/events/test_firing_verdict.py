import pytest

from tests.control.live import LiveSite
from wattlease.model import api
from wattlease.model.reserves import ReserveRequest
from wattlease_lab.scenario.schema import JobGroup

pytestmark = [pytest.mark.full, pytest.mark.virtual]


def test_a_quick_firing_on_sliced_jobs_is_judged_kept():
    live = LiveSite(40, jobs=(JobGroup("work", 40, pause="default"),))
    period = live.world.calendar(3), live.world.calendar(900)
    live.ask(api.BookReserve(ReserveRequest("r", 0.055, *period, 1, 10)))
    live.wait(12)
    live.ask(api.CallReserve("r", "call"))
    live.wait(20)
    [firing] = live.ask(api.GetReserve("r")).firings
    assert firing.verdict == "kept"
