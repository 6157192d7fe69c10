"""The servers that a scenario's site may lose while every promise still holds."""

from wattlease_lab.scenario.placement import spread
from wattlease_lab.scenario.schema import Scenario


def any_servers(scenario: Scenario) -> int:
    """How many, wherever they are."""
    return int(scenario.servers * scenario.site.fault_budget_share + 1e-9)


def first_hall(scenario: Scenario) -> int:
    """How many more a fault may take from hall 0, which is the largest."""
    sizes = (spread(kind.count, scenario.site.halls)[0] for kind in scenario.server_types)
    return sum(sizes) * scenario.site.fault_budget_hall
