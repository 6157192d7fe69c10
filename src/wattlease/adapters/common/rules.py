"""A job's weight and workload, and how it may be paused."""

from collections.abc import Iterable
from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from wattlease.model.api import ExternalPause
from wattlease.model.jobs import LEAST_WEIGHT, MOST_WEIGHT, Name
from wattlease.model.names import Spellings
from wattlease.model.site import Site

Weight = Annotated[float, Meta(gt=0, le=MOST_WEIGHT)]
DEFAULT_PAUSE: ExternalPause = "slice"


class Rule(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    weight: Weight | None = None
    workload: Name | None = None
    pause: ExternalPause | None = None
    least_run: Annotated[float, Meta(ge=0.01, le=1)] | None = None
    longest_stall_s: Annotated[float, Meta(ge=0.1, le=3600)] | None = None
    """Always met, since the throttle holds no job still for as long as the least of these."""
    least_speed: Annotated[float, Meta(gt=0, le=1)] | None = None

    def under(self, other: "Rule") -> "Rule":
        """With whatever the other rule sets."""
        return msgspec.structs.replace(self, **msgspec.to_builtins(other))

    def under_owners(self, wish: "Rule", most_weight: float | None) -> "Rule":
        """The same for what a job's owner has written, who may raise its weight only so far.

        An owner may raise the site's `least_speed`, and never lower it.
        """
        rule, most = self.under(wish), max(self.weight or 1.0, most_weight or 0.0)
        least_speed = highest_floor((self.least_speed, wish.least_speed))
        return rule.under(Rule(weight=min(rule.weight or 1.0, most), least_speed=least_speed))

    def checked(self, site: Site) -> "Rule":
        """With its workload as the site spells it. Raises `ValueError` if the site has none."""
        workload = self.workload and Spellings(site.workload_named)(self.workload)
        if workload is not None and workload not in site.workload_named:
            raise ValueError(f"the site has no workload {workload!r}")
        return self.under(Rule(workload=workload))


def highest_floor(least_speeds: Iterable[float | None]) -> float | None:
    return max(filter(None, least_speeds), default=None)


def check_workloads(rules: dict[str, Rule], site: Site) -> None:
    """`rules` are by their keys in the site file."""
    for key, rule in rules.items():
        if rule.workload is not None and rule.workload not in site.workload_named:
            raise ValueError(f"{key}.workload: the site has no workload {rule.workload!r}")


def within_bounds(weight: float) -> float:
    """The nearest weight that the cluster takes."""
    return min(max(weight, LEAST_WEIGHT), MOST_WEIGHT)


class WorkloadChooser:
    def __init__(self, site: Site) -> None:
        self._named = site.workload_named
        by_draw = sorted(site.workloads, key=lambda workload: workload.busy_w)
        self._hungriest = {workload.server_type: workload for workload in by_draw}

    def choose(self, server_type: str, *wishes: str | None) -> str | None:
        """The hungriest of these. One that is not for this type of server stands for any that is.

        None if the site declares no workload for the type.
        """
        if (hungriest := self._hungriest.get(server_type)) is None:
            return None
        named = (self._named.get(wish or "", hungriest) for wish in wishes)
        fitting = (each if each.server_type == server_type else hungriest for each in named)
        return max(fitting, key=lambda each: (each.busy_w, each.name)).name
