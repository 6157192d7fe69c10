"""What a plant is built from."""

from collections.abc import Collection
from math import inf

from msgspec import Struct

from wattlease.model.jobs import JobSpec
from wattlease.model.lever import SpeedFloor
from wattlease.model.site import Site

WORK_VARIABLE = "WATTLEASE_WORK_S"
"""In a job's environment: the progress at which it is done. Without it the job is endless."""
TOLD_VARIABLE = "WATTLEASE_TOLD"
"""In an unmodified job's environment: what its program does when it is told to save."""
STEP_VARIABLE = "WATTLEASE_STEP_S"
"""In a job's environment: the time between its safe points. Without it every moment is one."""
FIRST_CHECKPOINT = 1
"""The number of the checkpoint that a job already running has."""


class SpreadPart(Struct, frozen=True):
    """A spread job is registered in parts, and the plant runs them as one program."""

    id: str
    number: int
    """The id and number of the whole job, which are those of its first part."""
    servers: int
    """Of the whole job."""
    first_rank: int
    """Which of the whole job's ranks is this part's rank 0."""


class Running(Struct, frozen=True):
    """A job that runs from the beginning."""

    id: str
    number: int
    token: int
    spec: JobSpec
    servers: tuple[int, ...]
    progress_s: float
    stoppable: bool = True
    spread: SpreadPart | None = None
    floor: SpeedFloor = SpeedFloor()


class Program(Struct, frozen=True):
    """How a workload's jobs take a pause or a save. The control plane is told none of it."""

    timeout_s: float = inf
    """An instance fails in a longer stall."""
    step_s: float = 0.0
    """A stall ends once all its servers have run together for this long."""
    least_run: float = 0.0
    """It fails if they run together for less than this share of the time."""
    queue_s: float = 0.0
    """A pause takes hold this long after it is ordered."""
    save_s: float = 0.0
    """It idles while it writes a routine checkpoint, for between half of this time and all."""


class Unregistered(Struct, frozen=True):
    """Work that runs from the beginning, and that neither agents nor controllers know of."""

    workload: str
    servers: tuple[int, ...]
    until_s: float


class Shape(Struct, frozen=True):
    """What the servers' side of a plant needs to know."""

    site_servers: int
    servers: tuple[int, ...]
    """The indices, in the site, of the servers that this plant stands for."""
    cap_fail_rate: float
    meter_noise: float
    byte_scale: float


class Hardware(Struct, frozen=True):
    site: Site
    """With the true workloads and ratings, which the control plane is never given."""
    seed: int
    byte_scale: float
    unregistered: tuple[Unregistered, ...] = ()
    programs: dict[str, Program] = {}
    """By workload."""
    paused_w: dict[str, float] = {}
    """By server type, where it is not `idle_w`."""
    clock_error_s: float = 0.0
    resume_cost_s: float = 0.0
    tail_share: float = 0.0
    """Of a server's draw, which follows the rest late, with the time constant `tail_s`."""
    tail_s: float = 20.0
    speeds: dict[str, tuple[tuple[float, float], ...]] = {}
    """By workload, where no exponent gives it: pairs of a share of its power and its speed."""
    throttle_fail_rate: float = 0.0
    without_throttle: frozenset[str] = frozenset()
    """The server types that ignore every throttle command."""
    speed_caps_w: dict[tuple[str, float], float] = {}
    """For each workload and `least_speed` that the site's jobs have: the cap that keeps it."""

    def shape(self, halls: Collection[str] | None = None) -> Shape:
        servers, ratings = self.site.servers, self.site.ratings
        own = tuple(n for n, server in enumerate(servers) if halls is None or server.hall in halls)
        return Shape(len(servers), own, ratings.cap_fail_rate, ratings.meter_noise, self.byte_scale)
