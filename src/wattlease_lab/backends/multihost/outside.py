"""Faults that were applied to whole machines from outside, as their author wrote them down."""

from collections.abc import Iterator
from typing import Literal

from msgspec import Struct

from wattlease.model.site import Site
from wattlease_lab.backends.multihost.layout import MachineLayout
from wattlease_lab.record import FaultLine, ProcessExit

DOWN_KINDS = ("partition", "power", "replace")
"""The machine's nodes take no part in the cluster meanwhile."""


class MachineOutage(Struct, frozen=True, forbid_unknown_fields=True):
    kind: Literal["partition", "power", "replace", "slow_disk", "full_disk", "clock"]
    machines: tuple[str, ...]
    """For a partition, those on the side without a quorum."""
    from_s: float
    until_s: float

    def __post_init__(self) -> None:
        if not self.from_s <= self.until_s:
            raise ValueError("until_s is before from_s")

    def names(self, layout: MachineLayout, site: Site) -> list[str]:
        return [node for name in self.machines for node in layout.named(name).nodes(site)]


class Outside(Struct, frozen=True, forbid_unknown_fields=True):
    faults: tuple[MachineOutage, ...] = ()

    def lines(self, layout: MachineLayout, site: Site) -> Iterator[FaultLine]:
        for fault in self.faults:
            # Only a controller that is down gives a status read cause to fail.
            controllers = any(layout.named(name).controllers for name in fault.machines)
            silencing = controllers and fault.kind in (*DOWN_KINDS, "full_disk")
            target, names = "controller" if silencing else "machine", fault.names(layout, site)
            yield FaultLine(fault.from_s, fault.kind, target, names, "begin")
            yield FaultLine(fault.until_s, fault.kind, target, names, "end")

    def explains(self, ended: ProcessExit, layout: MachineLayout, site: Site) -> bool:
        """A controller that cannot write its log is meant to stop."""
        return ended.name in (node.name for node in site.controllers) and any(
            fault.kind == "full_disk"
            and fault.from_s <= ended.t_s <= fault.until_s
            and ended.name in fault.names(layout, site)
            for fault in self.faults
        )
