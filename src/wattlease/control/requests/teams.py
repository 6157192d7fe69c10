"""Requests about teams, and holding a user's job to its team's terms."""

from collections import Counter
from collections.abc import Iterator
from datetime import datetime

from msgspec.structs import replace

from wattlease.ledger.records import State
from wattlease.ledger.teams import TeamChange, TeamRecord, TeamReset, Teams, TeamSet, terms_of
from wattlease.model import api
from wattlease.model.api import ProblemError
from wattlease.model.jobs import JobSpec
from wattlease.model.lever import LEAST_RUN
from wattlease.model.names import folded
from wattlease.model.teams import (
    DEFAULT_TEAM,
    MAX_MEMBERS,
    MAX_SET_TEAMS,
    PROMPT_PAUSE_S,
    TeamTerms,
    TeamView,
)
from wattlease.model.views import Page


class TeamViews:
    """The teams at one moment. A team exists once it has terms, a loss or an unfinished job."""

    def __init__(self, state: State, at: datetime) -> None:
        self._teams, self._at = state.teams, at
        self._jobs: Counter[str] = Counter()
        self._servers: Counter[str] = Counter()
        self._names = {DEFAULT_TEAM, *state.teams}
        for job in state.jobs.values():
            if job.placed:
                self._jobs[job.team] += 1
                self._servers[job.team] += len(job.servers)
            elif not job.finished:
                self._names.add(job.team)
        self._names.update(self._jobs)

    def find(self, name: str) -> TeamView:
        if name not in self._names:
            raise ProblemError("not_found", f"there is no team {name!r}")
        return self.view(name)

    def view(self, name: str) -> TeamView:
        record = self._teams.get(name) or TeamRecord()
        placed = self._jobs[name], self._servers[name]
        lost = record.lost_server_s, record.recent_at(self._at)
        return TeamView(name, terms_of(self._teams, name), *placed, *lost)

    def page(self, request: api.ListTeams) -> Page[TeamView]:
        words = folded(request.search.strip())
        names = teams_of(request.member, self._teams) if request.member else self._names
        found = [self.view(name) for name in names if words in folded(name)]
        found.sort(key=lambda team: (-team.recent_lost_server_s, team.name))
        return Page(found[request.offset : request.offset + request.limit], len(found))


def team_change(request: api.SetTeam | api.ResetTeam, teams: Teams) -> TeamChange:
    if isinstance(request, api.ResetTeam):
        return TeamReset(request.name)
    others = [x.terms for name, x in teams.items() if x.terms and name != request.name]
    if len(others) >= MAX_SET_TEAMS:
        raise ProblemError("over_limit", f"{MAX_SET_TEAMS} teams have terms already: reset one")
    if sum(len(terms.members) for terms in others) + len(request.members or ()) > MAX_MEMBERS:
        raise ProblemError("over_limit", f"all teams together may have {MAX_MEMBERS} members")
    return TeamSet(request)


def teams_of(account: str, teams: Teams) -> list[str]:
    own = sorted(name for name, x in teams.items() if x.terms and account in x.terms.members)
    return own or [DEFAULT_TEAM]


def within_terms(request: api.SubmitJob, account: str, teams: Teams) -> api.SubmitJob:
    """A user's new job, with its team filled in. Raises if it asks for more than that team may."""
    own = teams_of(account, teams)
    team = request.team or own[0]
    if team not in own:
        raise ProblemError("invalid", f"{account} is not in team {team!r}, but in {', '.join(own)}")
    for excess in _excesses(request.spec, terms_of(teams, team)):
        why = f"jobs of team {team!r} may not ask for {excess}"
        raise ProblemError("invalid", f"{why}: an operator can allow it with `wattlease team set`")
    return request if team == DEFAULT_TEAM else replace(request, team=team)


def _excesses(spec: JobSpec, terms: TeamTerms) -> Iterator[str]:
    if spec.weight > terms.max_job_weight:
        yield f"a weight over {terms.max_job_weight:g}"
    if terms.may_opt_out:
        return
    if spec.full_speed:
        yield "full speed"
    if spec.least_speed:
        yield "a least speed"
    if spec.pause == "never":
        yield 'pause = "never"'
    if spec.least_run and spec.least_run > LEAST_RUN:
        yield f"a least run over {LEAST_RUN:.0%}"
    if spec.pause == "step" and spec.pause_s > PROMPT_PAUSE_S:
        yield f"more than {PROMPT_PAUSE_S:g} s in which to pause"
