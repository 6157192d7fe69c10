import numpy as np
import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import GPU
from wattlease_lab.scenario.schema import PhysicsSettings


def turns(target_w):
    """How often a job is paused or resumed in 40 s of a window in which nothing changes."""
    hardly_cappable = replace(GPU, count=4, min_cap_w=6000)
    live = LiveSite(4, server_types=(hardly_cappable,), physics=PhysicsSettings(meter_noise=0.05))
    event = live.event("e", 10, hold_s=60, limit_mw=target_w / 1e6)
    assert event.result == "accepted", event.reason
    live.wait(15)
    paused = []
    for _ in range(80):
        live.wait(0.5)
        paused.append([server.agent.hardware.scan().paused for server in live.cluster.servers])
    return int(np.diff(paused, axis=0).sum())


@pytest.mark.full
def test_no_job_is_paused_and_resumed_over_and_over_at_a_target_that_just_fits_it():
    """One job at work beside three paused draws 9,550 W, and the cover for noise comes on top."""
    edges_w = (*range(9_820, 9_900, 15), *range(10_060, 10_140, 15))
    assert all(turns(target_w) <= 2 for target_w in edges_w)
