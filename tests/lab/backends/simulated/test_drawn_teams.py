import pytest
from msgspec.structs import replace

from wattlease_lab.backends.simulated.draw import draw_plan
from wattlease_lab.backends.simulated.run import Run
from wattlease_lab.backends.simulated.teams import check_losses, with_teams


def test_teams_leave_the_rest_of_a_seeds_plan_as_it_was():
    for plan in map(draw_plan, range(1, 11)):
        teamed = with_teams(plan)
        assert teamed.weight_changes and replace(teamed, teams=(), weight_changes=()) == plan


@pytest.mark.full
def test_weights_that_change_around_events_break_no_promise_and_a_miscount_is_found():
    run = Run(with_teams(draw_plan(1)))
    assert run.play().violations == []

    state = run.cluster.leader().core.ledger.state
    losers = [team for team in state.teams.values() if team.lost_server_s]
    assert len(losers) > 1
    losers[0].lost_server_s += 1
    assert len(list(check_losses(state))) == 2
