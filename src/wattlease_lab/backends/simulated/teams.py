"""Runs whose jobs belong to several teams, whose weights an operator changes around events."""

from collections import defaultdict
from collections.abc import Iterator
from math import isclose
from random import Random

from msgspec.structs import replace

from wattlease.ledger.records import State
from wattlease.model import api
from wattlease_lab.backends.simulated.plan import SimPlan, WeightChange
from wattlease_lab.checks.findings import Finding

WEIGHTS = 1e-3, 0.5, 2.0, 1e3, None
"""The least and the most that an operator may set, two usual ones, and a reset."""


def with_teams(plan: SimPlan) -> SimPlan:
    """It has random numbers of its own, so the rest of a seed's plan stays as it was."""
    scenario = plan.scenario
    rng = Random(f"{scenario.seed} teams")
    teams = tuple(f"team-{number}" for number in range(rng.randint(2, 4)))
    moments_s = [rng.uniform(0, scenario.duration_s) for _ in range(rng.randint(1, 3))]
    for event in scenario.events:
        due_s = event.at_s + event.notice_s + event.deadline_s
        moments_s += rng.uniform(event.at_s - 1, due_s), due_s + rng.uniform(0, event.hold_s)
    changes = (
        WeightChange(at_s, rng.choice(teams), rng.choice(WEIGHTS))
        for at_s in sorted(moments_s)
        if 0 <= at_s < scenario.duration_s
    )
    return replace(plan, teams=teams, weight_changes=tuple(changes))


def request_of(change: WeightChange) -> api.SetTeam | api.ResetTeam:
    return api.SetTeam(change.team, change.weight) if change.weight else api.ResetTeam(change.team)


def check_losses(state: State) -> Iterator[Finding]:
    """Each lost second is in its job's total, in its team's, and in one event's or limit's."""
    of_jobs, of_events = defaultdict[str, float](float), defaultdict[str, float](float)
    for job in state.jobs.values():
        of_jobs[job.team] += job.lost_s * job.spec.servers
    for event in state.events.values():
        for team, lost_s in (event.lost_by_team or {}).items():
            of_events[team] += lost_s
    for team in sorted({*of_jobs, *of_events, *state.teams}):
        own_s = state.teams[team].lost_server_s if team in state.teams else 0.0
        if not isclose(own_s, of_jobs[team]):
            yield Finding("reads", f"{team} has lost {own_s} s, and its jobs {of_jobs[team]} s")
        rest_is_limits = state.standing_limits and of_events[team] < own_s
        if not (isclose(own_s, of_events[team]) or rest_is_limits):
            yield Finding("reads", f"{team} has lost {own_s} s, and {of_events[team]} s in events")
