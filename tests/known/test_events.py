from random import Random

import numpy as np
import pytest

from tests.control.live import LiveSite
from wattlease.model import api
from wattlease_lab.scenario.schema import JobGroup

RAMP_W = 12_500


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def accepted(live, *args, **terms):
    if (event := live.event(*args, **terms)).result != "accepted":
        raise RuntimeError(event.reason)
    return event


def whole_offer(live, deadline_s, **terms):
    offer_mw = live.event("?", deadline_s, drop_mw=99, **terms).feasible_mw
    return accepted(live, "e", deadline_s, drop_mw=offer_mw, **terms)


def sliced_site():
    jobs = (JobGroup("work", 60, pause="default"),)
    live = LiveSite(60, jobs=jobs, layout={"ramp_mw_per_s": RAMP_W / 1e6})
    while not live.status().steady:
        live.wait(1)
    return live


def steepest_w(live, since_s):
    power_w = np.array([each.site_w for each in live.cluster.samples if each.t_s > since_s])
    return (power_w[20:] - power_w[:-20]).max()


@known("phases are chosen once, and the gaps that ended jobs leave are not filled in time")
def test_the_ramp_limit_holds_when_half_of_the_sliced_jobs_end():
    live = sliced_site()
    whole_offer(live, 1, hold_s=6)
    live.wait(6)
    since_s = live.world.t_s
    for job in Random(2).sample(live.cluster.genesis.running, 30):
        live.send(api.CancelJob(job.id))
    live.wait(10)
    assert steepest_w(live, since_s) <= RAMP_W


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
