import pytest

from wattlease_lab.backends.simulated.draw import draw_plan
from wattlease_lab.backends.simulated.new_terms import TERM_S, with_new_terms
from wattlease_lab.backends.simulated.run import Run


@pytest.mark.parametrize("seed", range(1, 13))
def test_a_leader_that_changes_every_few_seconds_breaks_no_promise(seed):
    plan = draw_plan(seed)
    run = Run(with_new_terms(plan))

    assert run.play().violations == []
    if plan.standard == "budget":  # The others may have no quorum for much of the run.
        assert len(run.cluster.log_oracle.elected_at) > plan.scenario.duration_s / max(TERM_S)
