"""Teams' terms and losses in the ledger, and what a user's job may ask for."""

from datetime import UTC, datetime, timedelta, timezone

import pytest

from wattlease.control.requests.ownership import confined
from wattlease.control.requests.teams import TeamViews, team_change
from wattlease.ledger import entries, teams
from wattlease.ledger.records import FORMAT, State
from wattlease.ledger.state import Ledger, decode, encode
from wattlease.ledger.statements import statement
from wattlease.model import api
from wattlease.model.access import Identity
from wattlease.model.chronicle import month_span
from wattlease.model.jobs import JobSpec
from wattlease.model.teams import MAX_SET_TEAMS, TeamTerms
from wattlease.replication.access import TokenCreated

NOON = datetime(2030, 7, 1, 12, tzinfo=UTC)
ANN = api.Caller("ann", "user", "ann")
GREEDY = [
    {"weight": 1e9},
    {"pause": "never"},
    {"full_speed": True},
    {"least_speed": 0.5},
    {"least_run": 1.0},
    {"pause": "step", "pause_s": 3600.0},
]


def apply(ledger, change, at=NOON):
    ledger.apply(encode(entries.Record(FORMAT, at, "chief", change)))


def set_team(ledger, name, **terms):
    apply(ledger, team_change(api.SetTeam(name, **terms), ledger.state.teams))


@pytest.fixture
def ledger():
    ledger = Ledger(State())
    apply(ledger, TokenCreated("ann", Identity("ann", "user")))
    return ledger


@pytest.mark.parametrize("asked", GREEDY, ids=str)
def test_a_user_may_ask_for_more_than_the_default_only_once_an_operator_allows_it(ledger, asked):
    request = api.SubmitJob("j", JobSpec("work", user="ann", **asked))
    assert confined(request, api.Caller("chief", "operator"), ledger) == request
    with pytest.raises(api.ProblemError, match="team 'default' may not ask for"):
        confined(request, ANN, ledger)
    set_team(ledger, "default", max_job_weight=1e9, may_opt_out=True)
    assert confined(request, ANN, ledger) == request
    apply(ledger, entries.JobSubmitted("j", request.spec))
    apply(ledger, teams.TeamReset("default"))
    assert confined(request, ANN, ledger) == request, "a repeat is still answered"


def test_a_user_submits_only_in_its_own_teams(ledger):
    def team_of(team):
        return confined(api.SubmitJob("j", JobSpec("work"), team=team), ANN, ledger).team

    for name, member in (("vision", "ann"), ("speech", "ann"), ("rich", "bob")):
        set_team(ledger, name, members=(member,))
    assert (team_of(None), team_of("vision")) == ("speech", "vision")
    for other in ("rich", "default", "new"):
        with pytest.raises(api.ProblemError, match="but in speech, vision"):
            team_of(other)


def test_a_teams_loss_counts_servers_fades_and_outlives_its_terms_and_a_snapshot(ledger):
    apply(ledger, entries.JobSubmitted("j", JobSpec("work", servers=4), team="vision"))
    set_team(ledger, "vision", weight=2.0)
    set_team(ledger, "vision", may_opt_out=True)
    assert ledger.state.teams["vision"].terms == TeamTerms(2.0, may_opt_out=True)
    apply(ledger, teams.TimeLost({1: 100.0, 99: 5.0}))
    apply(ledger, teams.TimeLost({1: 10.0}), NOON + teams.HALF_LIFE)
    apply(ledger, teams.TeamReset("vision"))
    state = decode(encode(ledger.state))
    seen = TeamViews(state, NOON + 2 * teams.HALF_LIFE)
    vision, default = seen.page(api.ListTeams()).items
    assert (state.jobs[1].lost_s, vision.terms, default.name) == (110, TeamTerms(), "default")
    assert (vision.lost_server_s, vision.recent_lost_server_s) == (440, 120)
    with pytest.raises(api.ProblemError, match="no team 'speech'"):
        seen.find("speech")


def test_the_teams_are_bounded_and_none_with_terms_is_forgotten():
    known = {f"set{n}": teams.TeamRecord(TeamTerms()) for n in range(MAX_SET_TEAMS)}
    with pytest.raises(api.ProblemError, match="reset one"):
        team_change(api.SetTeam("more"), known)
    with_terms = set(known)
    teams.charge_teams(known, {f"old{n}": 1.0 for n in range(teams.KEPT_TEAMS)}, NOON)
    teams.charge_teams(known, {"new": 1.0}, NOON + teams.HALF_LIFE)
    assert len(known) == teams.KEPT_TEAMS and known.keys() > {"new", *with_terms}


def test_a_user_reads_only_its_own_teams(ledger):
    def listed(**asked):
        request = confined(api.ListTeams(**asked), ANN, ledger)
        return [team.name for team in TeamViews(ledger.state, NOON).page(request).items]

    assert listed() == ["default"]
    for name, member in (("vision", "ann"), ("rich", "bob")):
        set_team(ledger, name, members=(member,))
    assert listed() == listed(member="bob") == ["vision"]
    assert confined(api.GetTeam("vision"), ANN, ledger) == api.GetTeam("vision")
    for request in (api.GetTeam("rich"), api.GetTeam("default"), api.SetTeam("vision", weight=9)):
        with pytest.raises(api.ProblemError):
            confined(request, ANN, ledger)


def test_a_statement_has_what_standing_limits_cost_each_team_in_the_month_of_any_zone(ledger):
    def stated(month, zone=UTC):
        request = api.GetStatement(month, *month_span(month, zone))
        return statement(request, "s", decode(encode(ledger.state)), NOON).limits_lost_server_s

    apply(ledger, entries.JobSubmitted("j", JobSpec("work", servers=4), team="vision"))
    for hours, lost_s in ((-200, 1.0), (-14, 10.0), (0, 100.0), (300, 1000.0)):
        apply(ledger, teams.TimeLost({1: lost_s}), NOON + timedelta(hours=hours))
    assert (stated("2030-06"), stated("2030-07")) == ({"vision": 44}, {"vision": 4400})
    assert stated("2030-07", timezone(timedelta(hours=9))) == {"vision": 4440}
    apply(ledger, teams.TimeLost({1: 1.0}), NOON + timedelta(days=500))
    assert len(ledger.state.limit_losses) == 1
