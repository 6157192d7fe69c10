import pytest

from tests.control.live import LiveSite
from tests.known.marks import known, setting_up

pytestmark = [pytest.mark.full, pytest.mark.virtual]


@known("a job's stop is measured once")
def test_a_quick_event_is_kept_though_jobs_have_come_to_queue_more_work():
    live = LiveSite(6)
    with setting_up():
        live.cluster.plant._pauses._queue_s[:] = 1.15
        live.wait(60)
        event = live.take_offer("e", 1, hold_s=5)
    live.assert_kept(event)
