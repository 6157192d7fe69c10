"""What a cluster asks of the process that runs its plant, and what that process tells it."""

from msgspec import Struct

from wattlease_lab.backends.local.blueprint import Folders
from wattlease_lab.scenario.schema import Scenario


class BuildPlant(Struct):
    """The first order. Answered by the path of the plant's board."""

    scenario: Scenario
    folders: Folders


class Begin(Struct, tag=True):
    """Make now time 0, and record from `lead_s` before it. Answered by that lease time."""

    meter_file: str
    history_file: str
    lead_s: float
    zero: float | None = None
    """A moment ago, in place of now, so that a fleet's plants all count from one time."""


class Conditions(Struct, tag=True):
    """Every fault that is in force."""

    down: list[str]
    """The nodes that are dead, frozen or cut off."""
    cut: set[int]
    unpowered: set[int]
    died: list[int]
    """The servers whose agents have just been killed."""


class ReadDraws(Struct, tag=True):
    """Answered by each server's true watts."""


class Finish(Struct, tag=True):
    """End the record. Answered by each unfinished job's newest checkpoint and its ranks."""


class ReportHalls(Struct, tag=True):
    """From now on, send a `HallReport` of these halls to this address at every step."""

    address: str
    halls: list[int]


HallReport = dict[int, float]
"""True watts by hall."""

Order = Begin | Conditions | ReadDraws | ReportHalls | Finish


class Switched(Struct, tag=True):
    """Servers that have gone off (False) or finished booting (True)."""

    changes: list[tuple[int, bool]]


class Reading(Struct, tag=True):
    """The true meter, a few times a second, for whoever watches."""

    t_s: float
    site_w: float
    work_share: float


Notice = Switched | Reading
