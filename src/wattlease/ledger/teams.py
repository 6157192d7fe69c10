"""The teams in a site's ledger: each one's terms, and the time that its jobs have lost."""

from collections.abc import Mapping
from datetime import datetime, timedelta

from msgspec import Struct, structs

from wattlease.model.api import SetTeam
from wattlease.model.teams import TeamTerms

HALF_LIFE = timedelta(days=7)
"""Of a team's recent loss. A site with 40 events a month has about ten in this time."""
KEPT_TEAMS = 10_000
"""Another scheduler can bring any number of names. Those with no terms are forgotten past this."""
_UNSET = TeamTerms()


class TeamRecord(Struct, gc=False):
    terms: TeamTerms | None = None
    """None unless an operator has set any."""
    lost_server_s: float = 0.0
    recent_server_s: float = 0.0
    lost_at: datetime | None = None
    """When it last lost any, at which time `recent_server_s` was so."""

    def recent_at(self, at: datetime) -> float:
        half_lives = max((at - (self.lost_at or at)) / HALF_LIFE, 0.0)
        return float(self.recent_server_s * 0.5**half_lives)


Teams = dict[str, TeamRecord]


class TeamSet(Struct, frozen=True, tag=True):
    """It holds only what was asked, so that two changes at once to one team both take effect."""

    request: SetTeam

    @property
    def name(self) -> str:
        return self.request.name


class TeamReset(Struct, frozen=True, tag=True):
    name: str


class TimeLost(Struct, frozen=True, tag=True):
    """What standing limits have cost. An event's cost is in the entries of its trace."""

    lost_s: dict[int, float]
    """By job number."""


TeamChange = TeamSet | TeamReset


def terms_of(teams: Teams, name: str) -> TeamTerms:
    record = teams.get(name)
    return record.terms if record and record.terms else _UNSET


def set_terms(teams: Teams, request: SetTeam) -> None:
    asked = structs.asdict(request)
    given = {key: asked[key] for key in TeamTerms.__struct_fields__ if asked[key] is not None}
    terms = structs.replace(terms_of(teams, request.name), **given)
    teams.setdefault(request.name, TeamRecord()).terms = terms


def reset_terms(teams: Teams, name: str) -> None:
    if name in teams and teams[name].lost_at:
        teams[name].terms = None
    else:
        teams.pop(name, None)


def charge_teams(teams: Teams, lost_server_s: Mapping[str, float], at: datetime) -> None:
    for name, more_s in lost_server_s.items():
        record = teams.setdefault(name, TeamRecord())
        record.lost_server_s += more_s
        record.recent_server_s, record.lost_at = record.recent_at(at) + more_s, at
    if (extra := len(teams) - KEPT_TEAMS) > 0:
        unset = sorted((x.lost_at or at, name) for name, x in teams.items() if x.terms is None)
        for _, name in unset[:extra]:
            del teams[name]
