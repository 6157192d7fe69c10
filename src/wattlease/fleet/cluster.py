"""A fleet's controllers, described as a site's are, so that keys, logs and the API serve both."""

from collections.abc import Iterable

from wattlease.model.site import Controller, Site
from wattlease.model.timing import Timing

TIMING = Timing(heartbeat_s=0.1, election_s=0.5)
"""Slower than a site's, since a fleet's controllers may be 100 ms apart. No lease rests on it."""


def fleet_cluster(name: str, controllers: Iterable[Controller]) -> Site:
    """A cluster with controllers and nothing else."""
    return Site(name, (), (), (), tuple(controllers), (), (), timing=TIMING)
