"""A leader's longest steps."""

from tests.control.simulated import Simulated
from tests.known.marks import known

LONGER_THAN_PULSES_COVER_S = 1.5


@known("heartbeats are sent from the loop that does the leader's work")
def test_a_leader_outlasts_a_step_that_pulses_do_not_cover():
    site = Simulated()
    term = site.leader.core.node.term
    site.leader.compute(LONGER_THAN_PULSES_COVER_S)
    site.world.run_for(3)
    assert site.leader.core.node.term == term
