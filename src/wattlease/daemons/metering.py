"""Feeds a site meter's readings to a controller."""

import asyncio
from collections.abc import Callable
from typing import Protocol

from wattlease.model.ports import DeviceError
from wattlease.system.logs import Log


class SiteMeterPort(Protocol):
    @property
    def poll_s(self) -> float: ...

    async def read_w(self) -> float: ...


async def poll(meter: SiteMeterPort, report: Callable[[float], None], log: Log) -> None:
    """A failed reading is left out, so the leader sees the last one grow old."""
    while True:
        try:
            report(await meter.read_w())
        except DeviceError as error:
            log.rarely("site_meter_failed", why=str(error))
        await asyncio.sleep(meter.poll_s)
