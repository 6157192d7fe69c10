"""The figures that the grid may subscribe to. An optOut carries no amount, so the offer is one."""

import asyncio
import math
from datetime import datetime
from typing import NamedTuple

from wattlease.client.asynchronous import ApiError, AsyncClient
from wattlease.model.views import OFFER_DEADLINES_S
from wattlease.system import clock

FRESH_S = 0.5


class DataPoint(NamedTuple):
    name: str
    report_type: str
    reading_type: str


def _offer_name(deadline_s: float) -> str:
    return f"offer_{deadline_s:g}s"


POINTS = (
    DataPoint("power", "demand", "Summed"),
    DataPoint("baseline", "baseline", "Mean"),
    *(
        DataPoint(_offer_name(within_s), "x-firmDrop", "Projected")
        for within_s in OFFER_DEADLINES_S
    ),
)


class Telemetry:
    def __init__(self, client: AsyncClient) -> None:
        self._client = client
        self._read_at = -math.inf
        self._readings: dict[str, tuple[datetime, float]] = {}

    async def read(self) -> dict[str, tuple[datetime, float]]:
        """Each point's watts now, or nothing: a stale figure must not pass for a fresh one."""
        if clock.now() > self._read_at + FRESH_S:
            self._readings = await self._fetch()
            self._read_at = clock.now()
        return self._readings

    async def _fetch(self) -> dict[str, tuple[datetime, float]]:
        try:
            status, offer = await asyncio.gather(self._client.status(), self._client.offer())
        except ApiError:
            return {}
        values_mw = {"power": status.power_mw, "baseline": status.baseline_mw}
        values_mw |= {_offer_name(firm.deadline_s): firm.firm_mw for firm in offer.firm}
        return {name: (status.at, math.floor(mw * 1e6)) for name, mw in values_mw.items()}
