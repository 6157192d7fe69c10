"""A paused server cannot show that it has ignored its cap."""

import lzma
from pathlib import Path

import msgspec
import numpy as np
import pytest

from tests.control.live import LiveSite
from tests.known.marks import require
from wattlease.model import api
from wattlease_lab.backends.simulated.fleet.plan import FleetPlan
from wattlease_lab.backends.simulated.fleet.run import FleetRun
from wattlease_lab.scenario.schema import JobGroup, JobProfile, PhysicsSettings

LIMIT_W = 17_000


def test_the_limit_holds_if_two_that_ignored_a_cap_are_resumed_before_its_retry_has_settled():
    live = LiveSite(
        12,
        workloads=(JobProfile("work", "gpu", busy_w=7400, slowdown=0.45),),
        jobs=(JobGroup("work", 12, pause="freeze"),),
        physics=PhysicsSettings(cap_fail_rate=0.03, cap_stuck_share=0.005, true_cap_fail_rate=0.0),
        layout={"ramp_mw_per_s": LIMIT_W / 1e6},
    )
    physics = live.cluster.plant.physics
    live.take_offer("e", 1)
    live.wait(0.5)
    paused = np.flatnonzero(~physics.running)
    require(len(paused) >= 4, "too few jobs were paused")
    for server in paused[:2]:
        physics.reset(server)
    live.ask(api.CancelEvent("e"))
    live.wait(8)
    power_w = np.array([each.site_w for each in live.cluster.samples if each.t_s > 0])
    assert (power_w[20:] - power_w[:-20]).max() <= LIMIT_W


@pytest.mark.full
@pytest.mark.virtual
def test_the_fleet_of_seed_46030020_keeps_its_limits():
    packed = Path(__file__).with_name("resumes_before_a_retry.json.xz").read_bytes()
    plan = msgspec.json.decode(lzma.decompress(packed), type=FleetPlan)
    assert FleetRun(plan).play().violations == []
