"""What shadow mode says would be firm, beside what the same site offers once under control."""

import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.control.test_switching import switch
from tests.lab.backends.simulated.sites import GPU
from wattlease.model import api
from wattlease.model.rollout import Rollout
from wattlease_lab.scenario.schema import JobGroup

SERVERS = 40
LAYOUT = {"halls": 2, "rack_size": 10, "ramp_mw_per_s": 0.1}


def never_under_control(throttle=True):
    """Its jobs may only be throttled, like all that say nothing."""
    jobs = (JobGroup("work", SERVERS, pause="default"),)
    kind = replace(GPU, count=SERVERS, true_throttle=throttle)
    tables = {"jobs": jobs, "server_types": (kind,), "layout": LAYOUT}
    return LiveSite(SERVERS, changeable=True, control=Rollout(), **tables)


def offer_after_switching_on(live, **where):
    assert switch(live, on=True, **where).applied
    live.settle(at_least_s=25)
    return live.ask(api.GetOffer())


@pytest.mark.slow
def test_what_would_be_firm_is_within_a_tenth_of_the_real_offer_and_says_what_is_unmeasured():
    live = never_under_control()
    shadow = live.ask(api.GetOffer())
    refusal = live.event("e", 10, drop_mw=0.95 * shadow.rehearsal[2].firm_mw)
    assert refusal.rehearsal.accepted and "not yet measured" in refusal.rehearsal.reason
    assert refusal.rehearsal.jobs_sliced
    assert [(x.server_type, x.servers, x.left) for x in shadow.throttles] == [
        ("gpu", SERVERS, None)
    ]
    for would, real in zip(shadow.rehearsal, offer_after_switching_on(live).firm, strict=True):
        assert would.firm_mw == pytest.approx(real.firm_mw, rel=0.1)
    assert all(x.unmeasured_mw > x.firm_mw / 3 for x in shadow.rehearsal[:3])


@pytest.mark.slow
def test_throttles_that_give_nothing_cost_no_more_than_was_unmeasured_and_one_rack_shows_it():
    live = never_under_control(throttle=False)
    before = live.ask(api.GetOffer()).rehearsal[2]
    after = offer_after_switching_on(live, hall="0", rack="0-gpu-0").rehearsal[2]
    real = offer_after_switching_on(live).firm[2]
    assert real.firm_mw < 0.6 * before.firm_mw
    assert real.firm_mw == pytest.approx(before.firm_mw - before.unmeasured_mw, rel=0.1)
    assert after.firm_mw == pytest.approx(real.firm_mw, rel=0.1)
