"""What one simulated run of a fleet is made of."""

from pathlib import Path
from typing import Literal

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from wattlease_lab.backends.simulated.plan import EventOptions, SimPlan, load_plan
from wattlease_lab.scenario.files import ScenarioError
from wattlease_lab.scenario.fleets import FleetScenario

UpsetKind = Literal["withdraw", "leave", "force_out", "skew", "step"]
MishapKind = Literal[
    "weather",
    "stall",
    "one_way",
    "depose",
    "doze",
    "trip",
    "strand",
    "slow_disk",
    "restore",
    UpsetKind,
]


class FleetMishap(Struct, frozen=True):
    """A fault that a scenario file cannot name. Its details are drawn as it begins."""

    kind: MishapKind
    at_s: float
    for_s: float
    site: int | None = None
    """The site, or the link, that it hits. None for the fleet's controllers and all their links."""


class FleetPlan(Struct, frozen=True):
    scenario: FleetScenario
    standard: Literal["drill", "budget", "wild"] = "drill"
    """In a `wild` run anything may happen to the fleet's own controllers and messages.

    No message is needed after an acceptance, so every accepted event must still be met.
    """
    mishaps: tuple[FleetMishap, ...] = ()
    options: dict[str, EventOptions] = {}
    """By the id of one of the fleet's own events."""


def reseeded_fleet(plan: FleetPlan, seed: int) -> FleetPlan:
    return replace(plan, scenario=replace(plan.scenario, seed=seed))


def load_any_plan(path: Path) -> SimPlan | FleetPlan:
    try:
        fields = msgspec.json.decode(path.read_bytes())
        is_fleet = "sites" in fields["scenario"]
    except (OSError, msgspec.DecodeError, LookupError, TypeError):
        is_fleet = False  # The reader of a site's plan will say what is wrong.
    try:
        return msgspec.convert(fields, FleetPlan) if is_fleet else load_plan(path)
    except msgspec.ValidationError as error:
        raise ScenarioError(f"{path}: {error}") from error
