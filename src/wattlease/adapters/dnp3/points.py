"""The outstation's points. docs/dnp3.md lists them for whoever sets up the master."""

import math
from collections.abc import Callable, Sequence
from concurrent.futures import Future, wait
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
SHORT_UNFLAGGED, SHORT_FLAGGED = (30, 4), 2
"""The group and variation of a 16-bit analog input, and the variation that adds its flags."""
DIGITS = 9
"""Scaling is rounded to these, so that a setpoint of exactly the floor is not a hair under it."""

Figure = Callable[[LimitReading], float | None]
Commit = Callable[[str, float | None], Future[CommandStatus]]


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
    """The outstation as one connection sees it."""

    def __init__(
        self, settings: Dnp3Settings, link: LimitLink, desk: SetpointDesk, commit: Commit
    ) -> None:
        self._settings, self._link, self._commit = settings, link, commit
        self._under_way: list[tuple[str, Future[CommandStatus]]] = []
        binding = Binding()
        for place, id in enumerate(settings.standing_limits):
            for kind, figures in INPUTS.items():
                for index, figure in enumerate(figures, place * STRIDE):
                    binding.read(kind, index, partial(self._sample, id, kind, figure))
            self._bind_outputs(binding, place, desk)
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
        if len(controls) > len(self._settings.standing_limits):
            return [CommandStatus.TOO_MANY_OPS] * len(controls)
        if any(getattr(control.command, "count", 1) == 0 for control in controls):
            # The count is how often a relay is to operate, and the library ignores it.
            return [CommandStatus.NOT_SUPPORTED] * len(controls)
        if any(control.function is FunctionCode.DIRECT_OPERATE_NR for control in controls):
            # The library would still take the request before this one for the last, and answer
            # another just like it with "success" from memory.
            self._association._acted = None
        self._under_way = []
        sent, outcomes = super().operate(controls), (x.result() for _, x in self._under_way)
        statuses = [next(outcomes) if each is CommandStatus.SUCCESS else each for each in sent]
        self.poll()
        return statuses

    def _send(self, id: str, limit_mw: float | None) -> CommandStatus:
        """One request's setpoints travel together. `operate` waits for their true statuses."""
        wait([outcome for name, outcome in self._under_way if name == id])
        self._under_way.append((id, self._commit(id, limit_mw)))
        return CommandStatus.SUCCESS

    def _encode(self, group: int, variation: int, point: Point) -> tuple[int, bytes] | None:
        """The library decides that a value needs no flags before it clips that to 16 bits."""
        if (group, variation) == SHORT_UNFLAGGED and self._analog(point).value >= 2**15:
            variation = SHORT_FLAGGED
        return super()._encode(group, variation, point)

    def _bind_outputs(self, binding: Binding, place: int, desk: SetpointDesk) -> None:
        id = self._settings.standing_limits[place]
        binding.output(
            Kind.AO,
            place,
            lambda counts: self._send(id, self._megawatts(counts)),
            check=lambda counts: desk.check(id, self._megawatts(counts)),
            status=partial(self._sample, id, Kind.AO, _limit_mw),
        )
        binding.output(
            Kind.BO,
            place,
            lambda _: self._send(id, None),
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
