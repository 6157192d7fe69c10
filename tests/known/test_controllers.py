"""A leader's longest steps."""

from random import Random

import pytest

from tests.control.simulated import Simulated
from tests.control.test_long_steps_and_floods import LONG_STEP_S
from tests.known.marks import known

LONGER_THAN_PULSES_COVER_S = 1.5


@known("heartbeats are sent from the loop that does the leader's work")
def test_a_leader_outlasts_a_step_that_pulses_do_not_cover():
    site = Simulated()
    term = site.leader.core.node.term
    site.leader.compute(LONGER_THAN_PULSES_COVER_S)
    site.world.run_for(3)
    assert site.leader.core.node.term == term


@pytest.mark.full
@known("pulses only just cover such a step, and about one in twenty begins at a bad moment")
def test_a_leader_outlasts_the_step_of_a_very_large_site_whenever_it_begins():
    site, rng = Simulated(), Random(1)
    term = site.leader.core.node.term
    for _ in range(300):
        site.leader.compute(LONG_STEP_S)
        site.world.run_for(rng.uniform(3, 4))
        assert site.leader.core.node.term == term
