"""How the adapter of a grid's protocol reads its standing limits, and sends them limits."""

import asyncio
import math
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, replace
from datetime import datetime

from wattlease.client.asynchronous import ApiError, AsyncClient
from wattlease.model.site import Site
from wattlease.model.standing import CHECK_IN_S, PlannedLimit
from wattlease.model.standing_views import LimitReceipt, LimitView, StandingLimitView
from wattlease.model.tree import Where
from wattlease.model.views import Status
from wattlease.system import clock
from wattlease.system.logs import Log

CALL_S = 3.0
"""For one call to the cluster. It covers a failover, and is under a DNP3 master's usual 5 s."""
MAX_MW = 1e5
"""The most that the cluster takes as a limit."""
POLL_S = 0.5
STALE_S = 2.0
"""Grids ask for a figure every 2 s, so an older one must not pass for a new one."""
MOST_ESTIMATED_SHARE = 0.1
"""Power counts as measured until this much of it stands for servers that cannot be read."""


@dataclass(frozen=True)
class LimitReading:
    """A standing limit, and the power of the scope that it covers."""

    standing: StandingLimitView
    latest: LimitView | None
    """It is newer than `standing.latest` just after a limit has been sent."""
    at: datetime
    power_mw: float
    peak_mw: float
    """What its servers could draw at most."""
    measured: bool
    steady: bool
    fresh_until: float
    is_fresh: bool = False

    @property
    def limit_mw(self) -> float | None:
        return self.latest.limit_mw if self.latest else None

    @property
    def number(self) -> int:
        """The highest that the cluster has taken, or -1."""
        return _number(self.latest)


class LimitLink:
    """`reading` may be called from any thread."""

    def __init__(
        self,
        site: Site,
        ids: Iterable[str],
        client: AsyncClient,
        log: Log,
        now: Callable[[], float] = clock.now,
    ) -> None:
        self._ids, self._client, self._log, self._now = tuple(ids), client, log, now
        self._site = site
        self._readings: dict[str, LimitReading] = {}
        self._receipts: dict[str, tuple[float, LimitView]] = {}
        self.has_answered = False

    def reading(self, id: str) -> LimitReading | None:
        """None before the cluster has answered, and if it has no such live standing limit."""
        if (reading := self._readings.get(id)) is None:
            return None
        # A status can be older than the last receipt, and must not bring back the limit before.
        _, taken = self._receipts.get(id, (0.0, None))
        latest = taken if _number(taken) > reading.number else reading.latest
        return replace(reading, latest=latest, is_fresh=self._now() < reading.fresh_until)

    async def send(
        self, id: str, limit_mw: float | None, number: int, sent_at: datetime, mandatory: bool
    ) -> LimitReceipt:
        """Returns once the log has this limit or a later one. Raises `ApiError` otherwise."""
        receipt = await self._client.set_limit(
            id, limit_mw, number=number, sent_at=sent_at, mandatory=mandatory
        )
        latest = receipt.latest
        if _number(latest) >= _number(self._receipts.get(id, (0.0, None))[1]):
            self._receipts[id] = self._now(), latest
        sent = {"id": id, "number": number, "limit_mw": limit_mw}
        self._log(f"limit_{receipt.result}", **sent, firm_mw=latest.firm_mw, due=latest.due)
        return receipt

    async def read_plan(self, id: str) -> StandingLimitView:
        return await self._client.standing_limit(id)

    async def send_plan(self, id: str, number: int, limits: Sequence[PlannedLimit]) -> bool:
        """Whether the log has this plan, and no later one. Raises `ApiError`."""
        return (await self._client.plan_limits(id, number, limits)).plan_number == number

    async def run(self) -> None:
        await self._client.warm()
        while True:
            next_at = clock.now() + POLL_S
            await self.poll()
            await asyncio.sleep(next_at - clock.now())

    async def keep_checking_in(self, adapter: str, works: Callable[[], bool]) -> None:
        """For as long as the adapter `works`. The cluster raises an alarm when this stops.

        It watches only an adapter that it has heard of, so one that never works checks in once.
        """
        while True:
            await asyncio.sleep(POLL_S)
            if ids := [id for id, x in self._readings.items() if works() or not x.standing.adapter]:
                checks = (self._check_in(id, adapter) for id in ids)
                await asyncio.gather(*checks, asyncio.sleep(CHECK_IN_S - POLL_S))

    async def _check_in(self, id: str, adapter: str) -> None:
        try:
            await self._client.check_in(id, adapter)
        except ApiError as error:
            self._log.rarely("check_in_failed", id=id, why=error.message)

    async def poll(self) -> None:
        asked_at = self._now()
        try:
            status = await self._client.status()
        except ApiError as error:
            self._log.rarely("cluster_not_answering", why=error.message)
            return
        ours = (standing for standing in status.standing_limits if standing.id in self._ids)
        self._readings = {x.id: self._read(x, status, asked_at) for x in ours}
        self.has_answered = True
        # An old receipt gives way, since a cluster that is restored from a backup can go back.
        self._receipts = {id: x for id, x in self._receipts.items() if x[0] + STALE_S > asked_at}
        if missing := [id for id in self._ids if id not in self._readings]:
            self._log.rarely("not_booked", ids=missing, advice="run `wattlease limit book`")

    def _read(self, standing: StandingLimitView, status: Status, asked_at: float) -> LimitReading:
        where = Where.of(standing.request)
        its = status.part(where) if where.name else status
        power_mw = its.power_mw if its else 0.0
        estimated_mw = (
            status.estimated_mw if not its or its.estimated_mw is None else its.estimated_mw
        )
        return LimitReading(
            standing=standing,
            latest=standing.latest,
            at=status.at,
            power_mw=power_mw,
            peak_mw=self._site.draws_in(where if self._site.has(where) else Where()).peak_w / 1e6,
            measured=its is not None and estimated_mw <= MOST_ESTIMATED_SHARE * power_mw,
            steady=status.steady,
            fresh_until=-math.inf if status.leader_fault else asked_at + STALE_S,
        )


def _number(limit: LimitView | None) -> int:
    return -1 if limit is None or limit.number is None else limit.number
