"""The parts of the scenario format that the rig can check, and the controller cannot yet keep.

A drill that needs one stops before it starts anything, so that it cannot pass by luck.
"""

from collections.abc import Iterator

from wattlease_lab.driver.pipe import ClusterError
from wattlease_lab.scenario.fleets import FleetScenario
from wattlease_lab.scenario.schema import Scenario


def require_supported(scenario: Scenario | FleetScenario) -> None:
    """Raises `ClusterError`, which names all that is lacking."""
    if lacking := list(dict.fromkeys(_lacking(scenario))):
        features = " or ".join(lacking)
        raise ClusterError(f"{scenario.name} cannot be run: this release has no {features}")


def _lacking(scenario: Scenario | FleetScenario) -> Iterator[str]:
    if isinstance(scenario, FleetScenario):
        for site in scenario.sites:
            yield from _lacking(site.template)
        return
    if scenario.site.ramp_mw_per_min is not None:
        yield "limit on a minute's ramp (ramp_mw_per_min)"
