"""Status reads on a cluster of real processes, and what they show of it."""

import asyncio
from collections.abc import Callable
from typing import Self

from msgspec.structs import replace

from wattlease.client.asynchronous import ApiError, AsyncClient
from wattlease.model.site import Site
from wattlease.model.views import Status
from wattlease.security.profile import Profile
from wattlease.system import clock
from wattlease_lab.checks.windows import BASELINE_S
from wattlease_lab.driver.history import HistoryRecorder
from wattlease_lab.driver.live import Tasks
from wattlease_lab.driver.pipe import ClusterError
from wattlease_lab.driver.script import measuring_s
from wattlease_lab.driver.status_reads import StatusReads

READS_PER_S = 12
"""Enough for five to be answered with two of five controllers down."""
SITE_READS_PER_S = 4
"""Of each site of a fleet. Those reads only tell whether it is steady, and who leads it."""
READ_TIMEOUT_S = 3.0
START_S = 180.0
"""Allowed for a site to become steady, on top of three times its ramp up from the safe caps."""
_HURRY_S = 0.1


class Readers:
    def __init__(self, site: Site, profile: Profile, reads_per_s: float = READS_PER_S) -> None:
        self._name, self._every_s = site.name, 1 / reads_per_s
        self._clients = {
            controller.name: AsyncClient(
                replace(profile, controllers=(controller.api,)),
                timeout_s=READ_TIMEOUT_S,
                retry=False,
            )
            for controller in site.controllers
        }
        self._steady_limit_s = START_S + 3 * _ramp_up_s(site) + measuring_s(site)
        self._tasks = Tasks()
        self._reads = StatusReads(self._tasks, self._ask, lambda: self.recorder)
        self._answered = asyncio.Event()
        self.recorder: HistoryRecorder | None = None
        """Reads are written down once this is set."""
        self.status: Status | None = None
        self.status_at = float("-inf")
        self.last_error = "no controller was asked"
        self.terms: set[int] = set()

    async def __aenter__(self) -> Self:
        self._tasks.spawn(self._reads.keep_reading(list(self._clients), self._every_s))
        return self

    async def __aexit__(self, *_: object) -> None:
        await self._tasks.cancel()
        await asyncio.gather(*(client.close() for client in self._clients.values()))

    @property
    def leader(self) -> str | None:
        return self.status.leader if self.status else None

    @property
    def elections(self) -> int:
        """How many times the reads have shown a new term since time 0."""
        return max(len(self.terms) - 1, 0)

    async def hurry(self) -> None:
        """Ask every controller at once, and return at the first answer or in a moment."""
        self._answered.clear()
        for controller in self._clients:
            self._tasks.spawn(self._reads.read(controller))
        answered = asyncio.create_task(self._answered.wait())
        await asyncio.wait([answered], timeout=_HURRY_S)
        answered.cancel()

    async def until_steady(self, for_s: float, check: Callable[[], None]) -> None:
        """Wait until every server has been leased, and no raise under way, for this long."""
        began = clock.now()

        def check_in_time() -> None:
            check()
            if (waited_s := clock.now() - began) > self._steady_limit_s:
                status = self.status
                why = self.last_error if status is None else f"{status.servers}; {status.doing}"
                raise ClusterError(f"{self._name} was not steady after {waited_s:.0f} s: {why}")

        await self.until(is_steady, for_s, check_in_time)

    async def until(
        self, is_ready: Callable[[Status], bool], for_s: float, check: Callable[[], None]
    ) -> None:
        """Wait until the status has been ready for this long, or until `check` raises."""
        unready_at = clock.now()
        while True:
            await asyncio.sleep(1 / READS_PER_S)
            check()
            status, now = self.status, clock.now()
            if status is None or not is_ready(status) or now - self.status_at > 1:
                unready_at = now
            elif now - unready_at >= for_s:
                return

    async def _ask(self, controller: str) -> Status | None:
        """A read that was sent before time 0 is left out of the record."""
        recording = self.recorder is not None
        try:
            status = await self._clients[controller].status()
        except ApiError as error:
            self.last_error = f"{controller}: {error.message}"
            return None
        if recording:
            self.terms.add(status.term)
        if self.status is None or status.term >= self.status.term:
            self.status, self.status_at = status, clock.now()
            self._answered.set()
        return status if recording else None


def _ramp_up_s(site: Site) -> float:
    kinds = (site.type_named[server.type] for server in site.servers)
    return sum(kind.peak_w - kind.leaseless_cap_w for kind in kinds) / 1e6 / site.ramp_mw_per_s


def has_a_baseline(status: Status) -> bool:
    """A new site refuses drops until ten seconds are on record. A later range has other causes."""
    return status.baseline_range_mw is None or (status.led_s or 0.0) > 2 * BASELINE_S


def is_steady(status: Status) -> bool:
    return status.steady and not status.servers.silent and not status.servers.off
