"""Servers' power switches, through Redfish. A controller only reads them and turns them on."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from functools import partial
from http import HTTPStatus
from math import inf
from threading import Lock
from typing import TypeVar

from wattlease.devices.redfish import RESET, Bmc, BmcRefusedError, Resource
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
PROVED_FOR_S = 6 * 3600.0
"""A BMC logs each power-on, so one that it took is believed for this long."""
LEAST_REFUSED_S, MOST_REFUSED_S = 1.0, 900.0
"""A refusal may be a passing one, so the wait after it starts short, and doubles."""
_NOT_FOR_THE_STATE = (b"privilege", b"licens", b"parameter", b"notsupported", b"notinlist")
"""In a message's id or text, these tell a refusal from "it is on already"."""

Answer = TypeVar("Answer")


class _Switch:
    """A server is powered off only once its switch reads on, so that must mean it can return."""

    def __init__(self, bmc: Bmc) -> None:
        self.bmc, self.turn = bmc, Lock()
        self._refusal: str | None = None
        self._try_at, self._wait_s = -inf, LEAST_REFUSED_S

    def is_on(self) -> bool:
        system = self.bmc.system()
        if not _is_powered(self.bmc, system):
            return False
        if time.monotonic() >= self._try_at and system.at("PowerState") == "On":
            self._note(_power_on_refusal(self.bmc, system))
        if self._refusal:
            raise DeviceError(self._refusal)
        return True

    def turn_on(self) -> None:
        system = self.bmc.system()
        # Many BMCs answer `On` with an error when the server already is.
        if system.at("PowerState") not in ("On", "PoweringOn"):
            self._try_at = -inf
            _power_on(self.bmc, system)
            self._note(None)

    def _note(self, refusal: str | None) -> None:
        self._refusal = refusal
        self._try_at = time.monotonic() + (self._wait_s if refusal else PROVED_FOR_S)
        self._wait_s = min(2 * self._wait_s, MOST_REFUSED_S) if refusal else LEAST_REFUSED_S


class RedfishSwitches:
    def __init__(self, settings: RedfishSettings) -> None:
        self._settings = settings
        self._threads = ThreadPoolExecutor(THREADS, thread_name_prefix="redfish")
        self._switches: dict[str, _Switch] = {}
        self._waiting = 0

    async def is_on(self, server: str) -> bool:
        """Raises for a running server that could not be turned on again. `Off` is always told."""
        return await self._call(server, _Switch.is_on)

    async def turn_on(self, server: str) -> None:
        await self._call(server, _Switch.turn_on)

    async def close(self) -> None:
        self._threads.shutdown(wait=False, cancel_futures=True)

    async def _call(self, server: str, action: Callable[[_Switch], Answer]) -> Answer:
        if self._waiting >= MAX_WAITING:
            raise DeviceError(f"{MAX_WAITING} calls to power switches are already waiting")
        if server not in self._switches:
            self._switches[server] = _Switch(Bmc(self._settings, server))
        self._waiting += 1
        try:
            return await in_pool(
                self._threads, partial(_then_hang_up, action, self._switches[server])
            )
        finally:
            self._waiting -= 1


def is_on(bmc: Bmc) -> bool:
    return _is_powered(bmc, bmc.system())


def power_on_refusal(bmc: Bmc) -> str | None:
    """Why a running server could not be turned on, if it could not."""
    return _power_on_refusal(bmc, bmc.system())


def _is_powered(bmc: Bmc, system: Resource) -> bool:
    state = system.at("PowerState")
    if state != "Off" and state not in POWERED_STATES:
        raise DeviceError(f"{bmc.url} gives the power state as {state!r}")
    return state in POWERED_STATES


def _power_on_refusal(bmc: Bmc, system: Resource) -> str | None:
    """Only the request itself shows the account's rights. To a running server it does nothing."""
    try:
        _power_on(bmc, system)
    except DeviceError as error:
        if not (isinstance(error, BmcRefusedError) and _says_already_on(error)):
            return f"it is never powered off, since it could not be turned on again: {error}"
    return None


def _says_already_on(error: BmcRefusedError) -> bool:
    """Dell says so with 409, and HPE with 400."""
    said = error.body.lower()
    return error.status in (HTTPStatus.BAD_REQUEST, HTTPStatus.CONFLICT) and not any(
        word in said for word in _NOT_FOR_THE_STATE
    )


def _power_on(bmc: Bmc, system: Resource) -> None:
    if (target := system.text(*RESET, "target")) is None:
        raise DeviceError(f"{bmc.url} offers no reset action")
    allowed = _reset_types(bmc, system.part(*RESET))
    for name in ON_TYPES:
        if not isinstance(allowed, list) or name in allowed:
            bmc.post(target, {"ResetType": name})
            return
    raise DeviceError(f"{bmc.url} offers neither of the reset types {' and '.join(ON_TYPES)}")


def _reset_types(bmc: Bmc, reset: Resource) -> object:
    """OpenBMC, AMI and Supermicro list them in a resource of their own."""
    allowed = reset.at("ResetType@Redfish.AllowableValues")
    if allowed is None and (path := reset.text("@Redfish.ActionInfo")):
        with suppress(BmcRefusedError):
            info = bmc.get(path)
            for index in range(info.count("Parameters")):
                if info.at("Parameters", index, "Name") == "ResetType":
                    return info.at("Parameters", index, "AllowableValues")
    return allowed


def _then_hang_up(action: Callable[[_Switch], Answer], switch: _Switch) -> Answer:
    """A controller cannot keep a socket open to every BMC of a site."""
    with switch.turn, closing(switch.bmc):
        return action(switch)
