"""The outstation's points. docs/dnp3.md lists them for whoever sets up the master."""

import math
from collections.abc import Callable, Sequence
from functools import partial

from py1815.application import FunctionCode
from py1815.control import CommandStatus
from py1815.profile.binding import Binding, Quality, Reading
from py1815.profile.model import Kind, Point, PointMap
from py1815.profile.outstation import DerOutstation
from py1815.session import Control

from wattlease.adapters.common.limit_link import LimitLink, LimitReading
from wattlease.adapters.dnp3.setpoints import SetpointDesk
from wattlease.adapters.dnp3.settings import Dnp3Settings

STRIDE = 10
"""Each standing limit's inputs start at a multiple of this, which leaves room for more."""
EVENT_CLASS = {Kind.BI: 1, Kind.AI: 2}
DIGITS = 9
"""Scaling is rounded to these, so that a setpoint of exactly the floor is not a hair under it."""

Figure = Callable[[LimitReading], float | None]
Commit = Callable[[str, float | None], CommandStatus]


def _power_mw(reading: LimitReading) -> float:
    return reading.power_mw


def _limit_mw(reading: LimitReading) -> float:
    """DNP3 has no value for "none", and 0 would read as the deepest of cuts."""
    return reading.peak_mw if reading.limit_mw is None else reading.limit_mw


def _floor_mw(reading: LimitReading) -> float:
    return reading.standing.request.floor_mw


def _firm_mw(reading: LimitReading) -> float:
    return max(_limit_mw(reading), _floor_mw(reading))


def _reach_mw(reading: LimitReading) -> float | None:
    return reading.standing.reach_mw


def _is_standing(reading: LimitReading) -> bool:
    return reading.standing.state == "standing"


def _is_lifted(reading: LimitReading) -> bool:
    return reading.limit_mw is None


def _is_at_risk(reading: LimitReading) -> bool:
    return (_reach_mw(reading) or 0.0) > _floor_mw(reading)


INPUTS: dict[Kind, tuple[Figure, ...]] = {
    Kind.AI: (_power_mw, _limit_mw, _firm_mw, _floor_mw, _reach_mw),
    Kind.BI: (_is_standing, _is_lifted, _is_at_risk),
}


class LimitOutstation(DerOutstation):
    """The outstation as one connection sees it. `commit` blocks until the cluster has answered."""

    def __init__(
        self, settings: Dnp3Settings, link: LimitLink, desk: SetpointDesk, commit: Commit
    ) -> None:
        self._settings, self._link = settings, link
        binding = Binding()
        for place, id in enumerate(settings.standing_limits):
            for kind, figures in INPUTS.items():
                for index, figure in enumerate(figures, place * STRIDE):
                    binding.read(kind, index, partial(self._sample, id, kind, figure))
            self._bind_outputs(binding, place, desk, commit)
        points = {
            (kind, index): Point(kind, index, f"{kind}{index}", event_class=EVENT_CLASS.get(kind))
            for kind, index in (*binding.readers, *binding.outputs)
        }
        super().__init__(PointMap(points), binding)
        self._association = self.session(
            outstation_address=settings.address,
            master_address=settings.master_address,
            need_time=False,
        )

    def answer(self, received: bytes) -> bytes:
        self.poll()  # Events are made as they are asked for, so none is older than its reading.
        return self._association.receive(received)

    def operate(self, controls: Sequence[Control]) -> Sequence[CommandStatus]:
        if len(controls) > len(self._settings.standing_limits):  # Each may wait for seconds.
            return [CommandStatus.TOO_MANY_OPS] * len(controls)
        if any(getattr(control.command, "count", 1) == 0 for control in controls):
            # The count is how often a relay is to operate, and the library ignores it.
            return [CommandStatus.NOT_SUPPORTED] * len(controls)
        if any(control.function is FunctionCode.DIRECT_OPERATE_NR for control in controls):
            # The library would still take the request before this one for the last, and answer
            # another just like it with "success" from memory.
            self._association._acted = None
        return super().operate(controls)

    def _bind_outputs(
        self, binding: Binding, place: int, desk: SetpointDesk, commit: Commit
    ) -> None:
        id = self._settings.standing_limits[place]
        binding.output(
            Kind.AO,
            place,
            lambda counts: commit(id, self._megawatts(counts)),
            check=lambda counts: desk.check(id, self._megawatts(counts)),
            status=partial(self._sample, id, Kind.AO, _limit_mw),
        )
        binding.output(
            Kind.BO,
            place,
            lambda _: commit(id, None),
            check=lambda on: CommandStatus.SUCCESS if on else CommandStatus.NOT_SUPPORTED,
            status=partial(self._sample, id, Kind.BO, _is_lifted),
        )

    def _megawatts(self, counts: float) -> float:
        return round(counts * self._settings.count_w / 1e6, DIGITS)

    def _sample(self, id: str, kind: Kind, figure: Figure) -> Reading:
        reading = self._link.reading(id)
        if reading is None or (value := figure(reading)) is None:
            return Reading(0, Quality.OFFLINE)
        if kind.is_analog:
            counts = round(value * 1e6 / self._settings.count_w, 3)
            # Rounded down, a promise would be more than the site has made.
            value = counts if figure in (_power_mw, _limit_mw) else math.ceil(counts)
        if not reading.is_fresh:
            return Reading(value, Quality.COMM_LOST)
        estimated = figure is _power_mw and not reading.measured
        return Reading(value, Quality.OFFLINE if estimated else Quality.GOOD)
