"""A server in shadow is never capped or paused, however its daemons start and stop."""

from functools import partial
from random import Random

import pytest

from tests.agent.fakes import KIND, Machine
from wattlease.agent.core import Agent, Ports
from wattlease.agent.guard import Guard, tend_job
from wattlease.agent.shadow import HANDS_OFF
from wattlease.model.timing import Ratings, Timing


@pytest.mark.parametrize(
    ("filed", "watchdog", "capped"),
    [(True, 0.0, False), (True, HANDS_OFF, False), (False, HANDS_OFF, False), (True, 99.0, True)],
    ids=["at a boot", "restarted", "told by a lease", "under control despite an old file"],
)
def test_only_a_server_under_control_is_capped_as_its_daemons_start(filed, watchdog, capped):
    machine, caps = Machine(), []
    machine.attended_until, machine.set_cap = watchdog, caps.append
    rated, ports = (KIND, Ratings(), Timing()), Ports(machine, machine, machine, machine)
    for began in (100, 130):
        guard = Guard(*rated, machine, partial(tend_job, machine), machine, filed)
        guard.tick(began)
        agent = Agent(*rated, ("a", "b"), ports, lambda *_: None, Random(1), began, filed)
        for now in range(began, began + 30):
            agent.tick(now)
            guard.tick(now)
    assert (bool(caps), machine.rank.paused) == (capped, capped)
