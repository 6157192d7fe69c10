"""What one simulated run is made of."""

from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from wattlease.drill.scenario import Scenario

MishapKind = Literal[
    "weather",
    "bad_link",
    "stall",
    "flap",
    "doze",
    "amnesia",
    "partition",
    "one_way",
    "links",
    "trip",
    "ambush",
    "blackout",
    "calendar",
    "slow_disk",
    "full_disk",
    "old_disk",
    "corrupt",
    "zombie",
    "reseat",
    "rolling",
]


class Mishap(Struct, frozen=True):
    """A fault that a scenario file cannot name. Its details are drawn as it begins."""

    kind: MishapKind
    at_s: float
    for_s: float


class Order(Struct, frozen=True):
    """An operator's request about some job or server."""

    kind: Literal["move", "checkpoint", "cancel", "drain"]
    at_s: float


class Plan(Struct, frozen=True):
    scenario: Scenario
    standard: Literal["drill", "budget", "wild"] = "drill"
    """`drill`: judged as a drill is. The others must also heal; `wild` may miss a target."""
    mishaps: tuple[Mishap, ...] = ()
    orders: tuple[Order, ...] = ()
    skips: tuple[tuple[float, float], ...] = ()
    """When every calendar jumps ahead, and by how many seconds."""


def drill_plan(scenario: Scenario, seed: int) -> Plan:
    return Plan(replace(scenario, seed=seed))
