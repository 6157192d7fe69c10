"""Another scheduler may start a job at any moment in the ten seconds after its grant."""

import numpy as np
import pytest

from tests.control.jobs.test_other_scheduler import SLURM, report
from tests.control.live import LiveSite
from tests.control.power.test_ramp import steepest_w
from tests.lab.backends.simulated.sites import WORK
from wattlease.model import api
from wattlease_lab.scenario.schema import JobGroup, PhysicsSettings

RAMP_W = 10_000
"""Two starts of 3.5 kW fit in a second, and three do not."""


class Backlog:
    """A site just after an event, whose scheduler has a job waiting for every free server."""

    def __init__(self):
        live = self.live = LiveSite(
            sections=SLURM,
            jobs=(JobGroup("work", 2),),
            layout={"ramp_mw_per_s": RAMP_W / 1e6},
            physics=PhysicsSettings(cap_fail_rate=0.0, cap_stuck_share=0.0),
        )
        report(live)
        assert live.event("e", 10, hold_s=5, drop_mw=0.002).result == "accepted"
        live.wait(25)
        self.since_s = live.world.t_s

    def ask_for(self, seconds, then=lambda: None):
        """Ask five times a second, and give the number of grants."""
        grants = 0
        for _ in range(round(5 * seconds)):
            if self.live.ask(api.ReserveStart("work", 1)).granted:
                grants += 1
                then()
            self.live.wait(0.2)
        return grants

    def start(self, jobs=1):
        physics = self.live.cluster.plant.physics
        free = np.flatnonzero(~physics.running)[:jobs]
        for server in free:
            physics.load(server, WORK, 0.0)
        physics.set_running(free, free >= 0, np.full(len(free), self.live.world.now))


@pytest.mark.parametrize("failover", [False, True])
def test_the_limit_holds_if_every_grant_is_used_at_the_last_moment(failover):
    backlog = Backlog()
    grants = backlog.ask_for(1)
    if failover:
        backlog.live.cluster.leader().kill()
    backlog.live.wait(2)
    grants += backlog.ask_for(6)
    backlog.start(grants)
    backlog.live.wait(2)
    assert RAMP_W / 2 < steepest_w(backlog.live, backlog.since_s) <= RAMP_W


def test_a_start_that_the_meters_have_shown_makes_room_for_the_next():
    backlog = Backlog()
    assert backlog.ask_for(10, then=backlog.start) >= 6
    assert steepest_w(backlog.live, backlog.since_s) <= RAMP_W
