"""A scenario's feeds, cooling, other loads and batteries, as the plant is built from them."""

from collections.abc import Iterator

from wattlease_lab.plant.battery import BlockRating
from wattlease_lab.plant.campus import CampusPlan, LoadStep
from wattlease_lab.scenario.schema import Scenario


def campus_of(scenario: Scenario) -> CampusPlan | None:
    """None for a site with no feeds."""
    if not scenario.feeds:
        return None
    physics = scenario.physics
    feed_of = {hall: number for number, feed in enumerate(scenario.feeds) for hall in feed.halls}
    return CampusPlan(
        tuple(feed_of[hall] for hall in range(scenario.site.halls)),
        tuple(BlockRating(x.feed, x.mw * 1e6, x.mwh * 1e6, x.charge) for x in scenario.blocks),
        tuple(_steps(scenario)),
        physics.cooling_share,
        physics.cooling_s,
        physics.meter_lag_s if physics.true_meter_lag_s is None else physics.true_meter_lag_s,
        scenario.seed,
    )


def _steps(scenario: Scenario) -> Iterator[LoadStep]:
    for load in scenario.other_loads:
        yield LoadStep(load.at_s, load.feed, load.mw * 1e6)
        if load.for_s is not None:
            yield LoadStep(load.at_s + load.for_s, load.feed, -load.mw * 1e6)
