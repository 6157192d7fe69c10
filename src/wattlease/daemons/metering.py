"""Feeds a site meter's readings to a controller."""

import asyncio
from collections.abc import Callable
from random import uniform
from typing import Protocol

from wattlease.system.logs import Log

FOLLOWER_LOOK_S = 0.2
"""How soon after its election a leader reads the meter."""


class SiteMeterPort(Protocol):
    @property
    def poll_s(self) -> float: ...

    @property
    def trusted(self) -> bool:
        """Whether enough readings have shown that its settings are right."""

    async def read_w(self) -> float: ...

    def close(self) -> None:
        """Give up its connection, if it has one. The next reading makes another."""


async def poll(
    meter: SiteMeterPort, leading: Callable[[], bool], report: Callable[[float], None], log: Log
) -> None:
    """A follower reads only until the meter is trusted, so that its first reading as leader counts.

    A failed reading is left out, so the leader sees the last one grow old.
    """
    task = asyncio.current_task()
    while not (task and task.cancelling()):  # A library's `wait_for` can swallow a cancellation.
        if not leading() and meter.trusted:
            meter.close()
            await asyncio.sleep(FOLLOWER_LOOK_S)
            continue
        try:
            power_w = await meter.read_w()
        except Exception as error:  # No driver's fault may stop a controller.
            log.rarely("site_meter_failed", why=str(error))
        else:
            report(power_w)
        # Out of step with the leader, or they would meet at every poll.
        await asyncio.sleep(meter.poll_s * (1.0 if leading() else uniform(1.0, 1.5)))
