"""Why a server is in its state, and what the operator should do about that."""

from collections.abc import Collection
from functools import cached_property
from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import Mask
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.ledger.records import State
from wattlease.model import leases
from wattlease.model.views import NodeView


class ServerCause(NamedTuple):
    why: str
    next_step: str = ""
    """Empty if the server needs nothing."""


class Diagnoser:
    """Good for one view of the site."""

    def __init__(self, view: SiteSnapshot, state: State, relays_down: Collection[str]) -> None:
        self._view, self._state, self._relays_down = view, state, relays_down

    def explain(self, server: int, node: NodeView) -> NodeView:
        """Fill in the node's `why` and `next_step`."""
        of_state, of_service = self._of_state(server, node), self._of_service(node)
        node.why = "; ".join(filter(None, (of_state.why, of_service.why)))
        node.next_step = " ".join(filter(None, (of_state.next_step, of_service.next_step)))
        return node

    def _of_state(self, server: int, node: NodeView) -> ServerCause:
        flags = int(self._view.flags[server])
        match node.state:
            case "silent":
                return self._of_silence(server, node)
            case "stuck":
                return ServerCause(_why_stuck(node, flags), "Run `wattlease doctor` on it.")
            case "off":
                return self._of_being_off(node)
            case "paused":
                return ServerCause("its job is paused")
        if node.shadow:
            return ServerCause("it is in shadow mode, so it is metered and never slowed")
        if not flags & leases.LEASED:
            return ServerCause(
                "it has no lease, so it has capped itself",
                "If this lasts, check the network from its relays to it.",
            )
        if self._view.throttled[server]:
            return ServerCause("the leader has throttled its job")
        if node.state == "capped":
            return ServerCause("the leader has capped it under what its job would draw")
        return ServerCause("it holds a lease, and nothing slows it")

    def _of_silence(self, server: int, node: NodeView) -> ServerCause:
        """The widest cause that fits comes first, since mending that brings back the most."""
        inventory = self._view.inventory
        relays = dict.fromkeys(inventory.site.relays_of(server))
        if all(relay in self._relays_down for relay in relays):
            names = " and ".join(relays)
            return ServerCause(f"no relay of its own is heard: {names}", f"Restart {names}.")
        if self._silent_racks[inventory.scopes.rack[server]]:
            return ServerCause(
                f"no server in rack {node.rack} is heard", "Check that rack's switch and power."
            )
        return ServerCause(
            "its agent is not heard, though a relay of its own is",
            "Check its power and network, and that wattlease-agent runs.",
        )

    @cached_property
    def _silent_racks(self) -> Mask:
        """Those with several silent servers, and none that answers."""
        rack = self._view.inventory.scopes.rack
        silent, heard = (np.bincount(rack, x) for x in (self._view.silent, self._view.responsive))
        return (silent > 1) & (heard < 1)

    def _of_being_off(self, node: NodeView) -> ServerCause:
        match self._state.asleep.get(node.name):
            case None:
                return ServerCause(
                    "its switch says that it is off, which the leader did not order",
                    "Find out why it lost power, and switch it on.",
                )
            case "waking":
                return ServerCause(
                    "it is being switched on again", "If it does not boot, look at its console."
                )
        return ServerCause("the leader switched it off for an event")

    def _of_service(self, node: NodeView) -> ServerCause:
        put_back = f"`wattlease node undrain {node.name}` puts it back in service."
        match node.service:
            case "faulty":
                blame = self._state.blames.get(node.name)
                return ServerCause(
                    f"it is out of use, since {blame.why if blame else 'jobs failed there'}",
                    f"Look at its disk, mounts and drivers. {put_back}",
                )
            case "drained":
                return ServerCause("an operator drained it", put_back)
            case "dead":
                return ServerCause("an operator declared it dead", put_back)
        if node.state == "stuck":
            return ServerCause("", f"`wattlease node drain {node.name}` takes it out of use.")
        if node.state == "silent" and node.job:
            free = f"`wattlease node declare-dead {node.name}` frees its job"
            return ServerCause("", f"Only if it is surely dead, {free}.")
        return ServerCause("")


def _why_stuck(node: NodeView, flags: int) -> str:
    if not flags & leases.BLIND:
        return "its device accepts caps, but its meter showed that three in a row did not take"
    if not node.draw_w:
        return "its meter gives no reading, or always the same one"
    return "its device refuses caps, or does not confirm them"
