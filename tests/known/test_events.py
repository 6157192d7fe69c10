import pytest

from tests.control.live import LiveSite
from wattlease_lab.scenario.schema import JobGroup


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def accepted(live, *args, **terms):
    if (event := live.event(*args, **terms)).result != "accepted":
        raise RuntimeError(event.reason)
    return event


def whole_offer(live, deadline_s, **terms):
    offer_mw = live.event("?", deadline_s, drop_mw=99, **terms).feasible_mw
    return accepted(live, "e", deadline_s, drop_mw=offer_mw, **terms)


@known("until they are sampled, small new jobs count like the earlier ones")
def test_an_offer_is_kept_though_many_jobs_that_have_just_started_go_on_drawing_when_frozen():
    live = LiveSite(jobs=(JobGroup("work", 12),))
    live.cluster.plant.physics._paused_w[~live.snapshot().has_job] = 4000
    for number in range(8):
        live.submit(f"odd{number}", pause="freeze")
    live.wait(4)
    event = whole_offer(live, 10, hold_s=10)
    live.wait(15)
    assert live.power_mw() <= 1.03 * event.target_mw
