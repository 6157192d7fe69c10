"""Random runs under a standing limit pass, and catch a leader that passes it."""

from dataclasses import replace

import pytest

from wattlease.control.leader import Leader
from wattlease.control.replica import Replica
from wattlease_lab.backends.simulated.parts import Parts
from wattlease_lab.backends.simulated.run import Run
from wattlease_lab.backends.simulated.standing_draw import (
    draw_mandatory_limits,
    draw_standing_limits,
)


class LaxLeader(Leader):
    """Governs to a fifth more than it may."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        governed = self.commitments.governed
        self.commitments.governed = lambda now: [
            replace(limit, target_w=limit.target_w * (1.2 if limit.moving else 1))
            for limit in governed(now)
        ]


class LaxReplica(Replica):
    leader_type = LaxLeader


def test_a_planted_miss_is_caught_by_the_rig_and_owned_by_the_verdict():
    runs = (Run(draw_standing_limits(seed), Parts(replica=LaxReplica)) for seed in range(1, 15))
    run = next(x for x in runs if any("mean of some" in it.message for it in x.play().violations))
    assert run.cluster.leader().core.ledger.state.standing_limits["s0"].total.missed_s


@pytest.mark.full
@pytest.mark.parametrize("seed", range(1, 7))
def test_a_random_run_under_a_standing_limit_passes(seed):
    assert Run(draw_standing_limits(seed)).play().violations == []


@pytest.mark.full
@pytest.mark.parametrize("seed", range(1, 5))
def test_a_random_run_with_mandatory_limits_passes(seed):
    assert Run(draw_mandatory_limits(seed)).play().violations == []
