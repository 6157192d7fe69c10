"""The keys of a valid scenario that the controllers cannot yet be told of."""

from wattlease_lab.scenario.consistency import require
from wattlease_lab.scenario.fleets import FleetScenario
from wattlease_lab.scenario.schema import Scenario


def require_supported(scenario: Scenario | FleetScenario) -> None:
    """Raises `ScenarioError`, since a run without them would be a run of another scenario."""
    for each in scenario.each_site() if isinstance(scenario, FleetScenario) else [scenario]:
        used = {
            "batteries": each.batteries,
            "other_loads": each.other_loads,
            "physics.cooling_share": each.physics.cooling_share,
            "site.cell_size": (each.site.cell_size or each.servers) < each.servers,
        }
        if keys := [key for key, value in used.items() if value]:
            require(False, keys[0], f"not supported yet: the controllers have no {', '.join(keys)}")
