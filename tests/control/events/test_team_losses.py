"""A preview says what each team would lose."""

import pytest

from tests.control.live import LiveSite
from wattlease.model import api
from wattlease.model.jobs import JobSpec
from wattlease.model.privacy import visible
from wattlease_lab.scenario.schema import PhysicsSettings

WEIGHTS = {"cheap": 1, "middling": 10, "dear": 100}


@pytest.fixture
def live():
    live = LiveSite(60, jobs=(), physics=PhysicsSettings(cap_stuck_share=0))
    for team, weight in WEIGHTS.items():
        for number in range(10):
            spec = JobSpec("work", servers=2, weight=weight)
            live.ask(api.SubmitJob(f"{team}{number}", spec, team=team))
    live.wait(20)
    live.settle(25)
    return live


@pytest.mark.parametrize(("deadline_s", "share"), [(1, 0.6), (1, 0.95), (10, 0.4), (10, 0.95)])
def test_each_teams_loss_is_foreseen_to_within_a_tenth(live, deadline_s, share):
    said, true = live.foreseen_and_true_losses(deadline_s, 15, share)
    assert true["cheap"] > 0.5
    assert {team: said.get(team, 0) for team in WEIGHTS} == pytest.approx(true, abs=0.1)


def test_the_costliest_team_comes_first_and_the_grid_is_shown_none(live):
    preview = live.ask(api.PreviewEvent(api.EventRequest("e", 10, 100, drop_mw=0.1)))
    first = preview.teams[0]
    assert (first.team, first.servers) == ("cheap", 20)
    assert first.lost_server_s == pytest.approx(20 * 100 * first.work_lost, rel=0.01)
    assert visible(preview, "grid").teams == []
