"""Teams: whose jobs are whose, what an operator lets each ask for, and what each has lost."""

from msgspec import Struct

DEFAULT_TEAM = "default"
"""The team of a job that has no other."""
TEAMS_FROM_FORMAT = 5
MAX_SET_TEAMS = 2000
MAX_MEMBERS = 20_000
"""In all teams together. With the last, it keeps the teams to a small part of a snapshot."""
PROMPT_PAUSE_S = 60.0
"""A job that may need longer to reach a pause escapes most events, so it counts as opting out."""


class TeamTerms(Struct, frozen=True, gc=False):
    """What an operator has set. All but `weight` bind only the jobs that users' tokens submit."""

    weight: float = 1.0
    """The weight of each of the team's jobs is multiplied by this."""
    max_job_weight: float = 1.0
    may_opt_out: bool = False
    """Its jobs may refuse pauses, or ask for gentler ones than the default."""
    members: tuple[str, ...] = ()
    """The accounts that may submit jobs in it."""


class TeamLoss(Struct):
    """What an event would cost one team's jobs, as they are placed now."""

    team: str
    servers: int
    work_lost: float
    """The share of their progress that is lost during the window, each job by its servers."""
    lost_server_s: float


class TeamView(Struct):
    name: str
    terms: TeamTerms
    jobs: int
    servers: int
    """With `jobs`: those that are placed now."""
    lost_server_s: float
    """The progress that its jobs have lost to the grid, each times its servers."""
    recent_lost_server_s: float
    """The same, with each loss halved for every week of its age. The planner goes by this."""
