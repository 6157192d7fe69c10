"""Under a minute's limit, what is shed beyond an event's drop has to fit in that limit."""

import numpy as np
import pytest

from tests.control.live import LiveSite
from tests.control.power.test_minute_ramp import LIMIT_MW
from tests.lab.backends.simulated.stored import stored_plans
from wattlease.control.metering.cap_probes import CapProber
from wattlease.model.minute_ramp import MEAN_S
from wattlease_lab.backends.simulated.run import Run
from wattlease_lab.checks.means import means_before
from wattlease_lab.checks.windows import exchanges
from wattlease_lab.scenario.schema import PhysicsSettings

pytestmark = [pytest.mark.full, pytest.mark.virtual]


def site_with_slow_caps(settle_s):
    physics = PhysicsSettings(cap_stuck_share=0, true_cap_settle_s=settle_s)
    return LiveSite(40, layout={"ramp_mw_per_min": LIMIT_MW}, physics=physics)


def once_timed(live):
    while live.snapshot().inventory.untimed.any() or not live.status().steady:
        assert live.world.t_s < 600
        live.wait(5)
    live.wait(15)
    return live


def beyond_the_drop_mw(live, deadline_s):
    """How far the lowest 10 s mean lies under the target of an event that is kept."""
    answer = live.event("e", deadline_s, hold_s=20, drop_mw=0.055)
    live.assert_kept(answer)
    t_s, power_w = np.array([(each.t_s, each.site_w) for each in live.cluster.samples]).T
    means_w = means_before(t_s, power_w, np.arange(MEAN_S, t_s[-1]), MEAN_S)
    return answer.target_mw - means_w.min() / 1e6


def test_caps_that_have_not_been_timed_do_not_land_on_top_of_the_pauses_for_a_quick_event(
    monkeypatch,
):
    monkeypatch.setattr(CapProber, "tick", lambda *_: None)
    live = site_with_slow_caps(4.0)
    assert live.snapshot().inventory.untimed.all() and live.snapshot().throttles.all()
    assert beyond_the_drop_mw(live, 3) <= LIMIT_MW


def test_no_job_is_paused_for_slow_caps_that_are_on_their_way():
    live = once_timed(site_with_slow_caps(2.8))
    assert beyond_the_drop_mw(live, 12) <= LIMIT_MW


@pytest.mark.parametrize("deadline_s", [10, 7, 5])
def test_an_event_on_very_slow_caps_passes_the_minutes_limit_by_no_more_than_its_drop(deadline_s):
    assert beyond_the_drop_mw(once_timed(site_with_slow_caps(4.0)), deadline_s) <= LIMIT_MW


def test_nothing_is_shed_so_that_a_launch_can_go_before_an_events_caps_are_proved():
    run = Run(plan := stored_plans()[53100124])
    run.play()
    event = next(each for each in exchanges(run.record.history) if each.accepted)
    hall_w = run.record.meter.between(event.sent.t_s, event.end_s).power_w(event.sent.part)
    assert event.target_mw - hall_w.min() / 1e6 <= plan.scenario.site.ramp_mw_per_min
