"""Servers' power switches, through Redfish. A controller only reads them and turns them on."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial
from threading import Lock
from typing import TypeVar

from wattlease.devices.redfish import Bmc, Resource
from wattlease.devices.settings import RedfishSettings
from wattlease.model.ports import DeviceError
from wattlease.system.threads import in_pool

THREADS = 128
"""More than a controller has calls under way, so that none waits for a silent BMC's."""
MAX_WAITING = 1024
POWERED_STATES = ("On", "PoweringOn", "PoweringOff", "Paused")
"""Only `Off` proves that a server's job is gone."""
ON_TYPES = ("On", "ForceOn")
"""Not `PushPowerButton`: it toggles, so a deposed leader could turn a server off with it."""

Answer = TypeVar("Answer")


class RedfishSwitches:
    def __init__(self, settings: RedfishSettings) -> None:
        self._settings = settings
        self._threads = ThreadPoolExecutor(THREADS, thread_name_prefix="redfish")
        self._bmcs: dict[str, tuple[Bmc, Lock]] = {}
        self._waiting = 0

    async def is_on(self, server: str) -> bool:
        return await self._call(server, is_on)

    async def turn_on(self, server: str) -> None:
        await self._call(server, _turn_on)

    async def close(self) -> None:
        self._threads.shutdown(wait=False, cancel_futures=True)

    async def _call(self, server: str, action: Callable[[Bmc], Answer]) -> Answer:
        if self._waiting >= MAX_WAITING:
            raise DeviceError(f"{MAX_WAITING} calls to power switches are already waiting")
        if server not in self._bmcs:
            self._bmcs[server] = Bmc(self._settings, server), Lock()
        self._waiting += 1
        try:
            return await in_pool(self._threads, partial(_then_hang_up, action, *self._bmcs[server]))
        finally:
            self._waiting -= 1


def is_on(bmc: Bmc) -> bool:
    state = bmc.system().at("PowerState")
    if state != "Off" and state not in POWERED_STATES:
        raise DeviceError(f"{bmc.url} gives the power state as {state!r}")
    return state in POWERED_STATES


def _turn_on(bmc: Bmc) -> None:
    system = bmc.system()
    # Many BMCs answer `On` with an error when the server already is.
    if system.at("PowerState") in ("On", "PoweringOn"):
        return
    target = system.at("Actions", "#ComputerSystem.Reset", "target")
    if not isinstance(target, str):
        raise DeviceError(f"{bmc.url} offers no reset action")
    bmc.post(target, {"ResetType": _on_type(bmc, system)})


def _on_type(bmc: Bmc, system: Resource) -> str:
    allowed = system.at("Actions", "#ComputerSystem.Reset", "ResetType@Redfish.AllowableValues")
    for name in ON_TYPES:
        if not isinstance(allowed, list) or name in allowed:
            return name
    raise DeviceError(f"{bmc.url} offers neither of the reset types {' and '.join(ON_TYPES)}")


def _then_hang_up(action: Callable[[Bmc], Answer], bmc: Bmc, turn: Lock) -> Answer:
    """A controller cannot keep a socket open to every BMC of a site."""
    with turn, closing(bmc):
        return action(bmc)
