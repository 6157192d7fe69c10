"""A gang's last paused rank claims the whole gang's rise, and must not be kept out for ever."""

import numpy as np

from tests.control.live import LiveSite
from wattlease.control.servers.traits import has_slices
from wattlease.model.jobs import JobSpec
from wattlease_lab.scenario.schema import JobGroup, PhysicsSettings


def test_it_is_resumed_though_others_save_without_a_break():
    """Its resume goes alone, at one moment of the slices. Saves must stay out at the others."""
    gang = JobGroup("work", 1, nodes=12, pause="default")
    savers = JobGroup("work", 24, checkpoint_gb=5, checkpoint_every_s=3)
    live = LiveSite(36, jobs=(gang, savers), physics=PhysicsSettings(cap_stuck_share=0))
    its = live.cluster.genesis.running[0].servers
    for _ in range(3):
        live.cluster.servers[its[0]].agent.hardware.pause()  # As its guard would, with no lease.
        live.wait(1.2)
        live.wait(11)
        assert np.all(live.snapshot().running[list(its)])
    site = live.cluster.site
    assert has_slices([JobSpec("work", servers=12)], site)
    assert not has_slices([JobSpec("work", servers=12)] * 2, site)
