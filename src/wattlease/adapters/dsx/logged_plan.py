"""A feed's targets as the cluster's log has them, so that they outlive the adapter."""

from collections.abc import Sequence
from datetime import UTC, datetime
from math import inf, isclose, isfinite

from wattlease.adapters.common.limit_link import LimitLink, LimitReading
from wattlease.adapters.dsx.timeline import LoadTarget, TargetOrigin
from wattlease.client.asynchronous import ApiError
from wattlease.model.standing import PlannedLimit


class LoggedPlan:
    """Its methods raise `ApiError`. They do nothing once the standing limit is over."""

    def __init__(self, link: LimitLink, id: str) -> None:
        self._link, self._id = link, id
        self._number: int | None = None
        self._last_sent = 0
        """A plan whose answer was lost may yet be logged, so its number is not used again."""
        self.targets: list[LoadTarget] = []

    async def refresh(self, reading: LimitReading) -> None:
        """It is not the one that we last sent after a restart, a restore or a lost answer."""
        if reading.standing.turn is not None and reading.standing.plan_number != self._number:
            standing = await self._link.read_plan(self._id)
            self._number, self.targets = standing.plan_number, _targets(standing.plan)

    async def log(self, targets: list[LoadTarget]) -> None:
        """`targets` are the present one and those to come."""
        reading = self._link.reading(self._id)
        if reading is None or reading.standing.turn is None:
            return
        limit_mw = inf if reading.limit_mw is None else reading.limit_mw
        if len(targets) == 1:  # The limit says it all, unless that has yet to rise.
            waits = limit_mw < targets[0].limit_mw and not isclose(limit_mw, targets[0].limit_mw)
            ordered = targets[0].origin.time_us or self.targets
            targets = targets if waits and ordered else []
        logged = self.targets[-len(targets) :]
        if [*map(_terms, targets)] != [*map(_terms, logged)]:
            number = self._last_sent = max(self._number or 0, self._last_sent) + 1
            if not await self._link.send_plan(self._id, number, [*map(_planned, targets)]):
                raise ApiError("conflict", "another sender has logged a plan")
            self._number, self.targets = number, targets

    def among(self, targets: list[LoadTarget]) -> list[LoadTarget]:
        """Those that the log has."""
        logged = set(map(_terms, self.targets))
        return [target for target in targets if _terms(target) in logged]


def _terms(target: LoadTarget) -> tuple[float, float, int]:
    return target.end_s, target.limit_mw, target.origin.time_us


def _planned(target: LoadTarget) -> PlannedLimit:
    start, ordered_at = (
        datetime.fromtimestamp(at_s, UTC) for at_s in (target.start_s, target.origin.time_us / 1e6)
    )
    return PlannedLimit(start, target.limit_mw if isfinite(target.limit_mw) else None, ordered_at)


def _targets(plan: Sequence[PlannedLimit]) -> list[LoadTarget]:
    edges_s = [*(each.start.timestamp() for each in plan), inf]
    return [
        LoadTarget(
            edges_s[place],
            edges_s[place + 1],
            inf if each.limit_mw is None else each.limit_mw,
            TargetOrigin(time_us=round(each.ordered_at.timestamp() * 1e6)),
        )
        for place, each in enumerate(plan)
    ]
