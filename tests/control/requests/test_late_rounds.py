"""A leader that is short of time still answers."""

from tests.control.simulated import Simulated
from wattlease.control.leader import ROUND_S
from wattlease.model import api


def test_a_leader_whose_rounds_leave_no_gap_still_gives_its_status():
    site = Simulated()
    controller = site.leader
    leader = controller.core.leader
    sample = leader.sample

    def slow_sample(snapshot):
        sample(snapshot)
        controller.compute(ROUND_S * 1.05)

    leader.sample = slow_sample
    site.world.run_for(1)
    answer = site.ask(api.GetStatus(), controller)
    if site.leader is not controller:
        raise RuntimeError("the leader was deposed")
    assert not isinstance(answer, api.Problem)
