"""The check that each server follows its path catches agents that do not."""

from contextlib import nullcontext

import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from wattlease.agent.core import Agent
from wattlease_lab.backends.simulated.parts import Parts
from wattlease_lab.backends.simulated.world import ViolationError


def misreading(**shifts_s):
    """An agent that takes these times of each path to be so much later than they are."""

    class MisreadingAgent(Agent):
        def _obey(self, lease, now):
            if (path := lease.path) and path.hold_s > 0:
                times_s = {name: getattr(path, name) + by_s for name, by_s in shifts_s.items()}
                lease = replace(lease, path=replace(path, **times_s))
            super()._obey(lease, now)

    return MisreadingAgent


@pytest.mark.parametrize(
    ("booked", "shifts_s", "finding"),
    [
        (True, {}, None),
        (False, {}, None),
        (True, {"cap_s": 0.5, "floor_s": 0.5}, "late for a booked fall"),
        (True, {"cap_s": -0.5, "floor_s": -0.5}, "before its path did"),
        (False, {"hold_s": 1.5}, "lease"),
        (False, {"hold_s": -1.5}, "before its path did"),
    ],
)
def test_a_fall_that_comes_late_or_early_is_caught(booked, shifts_s, finding):
    live = LiveSite(8, parts=Parts(agent=misreading(**shifts_s)), layout={"ride_through_s": 20})
    if booked:
        assert live.event("e", 10, 10, notice_s=10, drop_mw=0.02).result == "accepted"
    live.wait(2)
    for each in (*live.cluster.controllers, *live.cluster.relays):
        each.kill()
    with pytest.raises(ViolationError, match=finding) if finding else nullcontext():
        live.wait(30)
