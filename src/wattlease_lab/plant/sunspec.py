"""A battery block's SunSpec registers: models 1, 704 (its setpoint), 713 (energy) and 715.

Of model 704 it has only the setpoint for active power. All else reads as not implemented.
"""

import struct
from collections import Counter
from math import ceil, inf, log10
from typing import NamedTuple

from wattlease_lab.plant.battery import BatteryBlock, BlockRating
from wattlease_lab.plant.registers import REGISTER_BYTES, ModbusError, Refusal, part_of

BASE = 40_000
_U16, _I16, _U32, _I32 = ">H", ">h", ">I", ">i"
_UNIMPLEMENTED = {_U16: 0xFFFF, _I16: -0x8000, _U32: 0xFFFF_FFFF, _I32: -0x8000_0000}
_PERCENT_SCALE = -2
_PERCENT_STEPS = 10_000
_WATTS, _STOP, _START, _STANDBY, _ERROR = 1, 0, 1, 2, 2

_MODELS: dict[int, tuple[tuple[str, str], ...]] = {
    1: (("Mn Md", "32s"), ("Opt Vr", "16s"), ("SN", "32s"), ("DA", _U16), ("Pad", _I16)),
    704: (
        ("PFWInjEna PFWInjEnaRvrt", _U16),
        ("PFWInjRvrtTms PFWInjRvrtRem", _U32),
        ("PFWAbsEna PFWAbsEnaRvrt", _U16),
        ("PFWAbsRvrtTms PFWAbsRvrtRem", _U32),
        ("WMaxLimPctEna WMaxLimPct WMaxLimPctRvrt WMaxLimPctEnaRvrt", _U16),
        ("WMaxLimPctRvrtTms WMaxLimPctRvrtRem", _U32),
        ("WSetEna WSetMod", _U16),
        ("WSet WSetRvrt", _I32),
        ("WSetPct WSetPctRvrt", _I16),
        ("WSetEnaRvrt", _U16),
        ("WSetRvrtTms WSetRvrtRem", _U32),
        ("VarSetEna VarSetMod VarSetPri", _U16),
        ("VarSet VarSetRvrt", _I32),
        ("VarSetPct VarSetPctRvrt", _I16),
        ("VarSetEnaRvrt", _U16),
        ("VarSetRvrtTms VarSetRvrtRem", _U32),
        ("WRmp WRmpRef VarRmp AntiIslEna", _U16),
        ("PF_SF WMaxLimPct_SF WSet_SF WSetPct_SF VarSet_SF VarSetPct_SF", _I16),
        ("PFWInj.PF PFWInj.Ext PFWInjRvrt.PF PFWInjRvrt.Ext", _U16),
        ("PFWAbs.PF PFWAbs.Ext PFWAbsRvrt.PF PFWAbsRvrt.Ext", _U16),
    ),
    713: (("WHRtg WHAvail SoC SoH Sta", _U16), ("WH_SF Pct_SF", _I16)),
    715: (("LocRemCtl", _U16), ("DERHb ControllerHb", _U32), ("AlarmReset OpCtl", _U16)),
    0xFFFF: (),
}
"""Each model's points in order, in runs of one type. The last marks the end."""

_PERCENTS = range(-_PERCENT_STEPS, _PERCENT_STEPS + 1)
_ANY_WATTS, _ANY_COUNT = range(-0x7FFF_FFFF, 0x8000_0000), range(0xFFFF_FFFF)
_SETPOINT = {
    "WSetEna": range(2),
    "WSetMod": range(2),
    "WSet": _ANY_WATTS,
    "WSetRvrt": _ANY_WATTS,
    "WSetPct": _PERCENTS,
    "WSetPctRvrt": _PERCENTS,
    "WSetEnaRvrt": range(2),
    "WSetRvrtTms": _ANY_COUNT,
}
"""With the values that each takes. A write to any of them starts the revert timer again."""
_WRITABLE = _SETPOINT | {"ControllerHb": _ANY_COUNT, "AlarmReset": range(2), "OpCtl": range(4)}


class SunSpecPoint(NamedTuple):
    name: str
    format: str
    fixed: int | bytes
    """What it shows if the block gives it no value."""


def _points() -> dict[int, SunSpecPoint]:
    """By register."""
    points, register = {}, BASE
    every = [SunSpecPoint("SunS", "4s", b"SunS")]
    for number, runs in _MODELS.items():
        own = [
            SunSpecPoint(x, kind, _UNIMPLEMENTED.get(kind, b""))
            for xs, kind in runs
            for x in xs.split()
        ]
        length = sum(struct.calcsize(point.format) for point in own) // REGISTER_BYTES
        every += [SunSpecPoint("ID", _U16, number), SunSpecPoint("L", _U16, length), *own]
    for point in every:
        points[register] = point
        register += struct.calcsize(point.format) // REGISTER_BYTES
    return points


POINTS = _points()


def _scale(most: float, steps: int) -> int:
    """The power of ten by which a register of so many steps reaches this value."""
    return max(0, ceil(log10(most / steps)))


class SunSpecBlock:
    """Its `Registers`. A `crash` trips it, and any other fault only keeps it from answering."""

    def __init__(self, name: str, rating: BlockRating, now: float) -> None:
        self.block, self._born_at = BatteryBlock(rating, now), now
        self._name = name
        self._set = dict.fromkeys(_WRITABLE, 0) | {"WSetMod": _WATTS, "OpCtl": _START}
        self._watt_scale = _scale(rating.most_w, _ANY_WATTS[-1])
        self._timer_ends_at = inf
        self._faults: Counter[str] = Counter()
        self.reverted_at: list[float] = []
        """When the timer has changed its output."""

    @property
    def answers(self) -> bool:
        return not (+self._faults).keys() - {"crash"}

    def set_fault(self, kind: str, begins: bool, now: float) -> None:
        self.run_to(now)
        self._faults[kind] += 1 if begins else -1
        if begins and kind == "crash":
            self._set["WSetEna"], self._timer_ends_at = 0, inf
            self.block.trip()

    def run_to(self, now: float) -> None:
        block, given = self.block, self._set
        if self._timer_ends_at <= now:
            block.run_to(self._timer_ends_at)
            self._timer_ends_at, was_w = inf, block.goal_w
            given |= {name: given[f"{name}Rvrt"] for name in ("WSetEna", "WSet", "WSetPct")}
            block.move_to(self._setpoint_w())
            if block.goal_w != was_w:
                self.reverted_at.append(block.now)
        block.run_to(now)

    def _setpoint_w(self) -> float:
        given = self._set
        if not given["WSetEna"] or given["OpCtl"] in (_STOP, _STANDBY):
            return 0.0
        if given["WSetMod"] == _WATTS:
            return given["WSet"] * 10.0**self._watt_scale
        return given["WSetPct"] / _PERCENT_STEPS * self.block.rating.most_w

    def read(self, first: int, count: int, now: float) -> bytes:
        self.run_to(now)
        shown = self._shown(now)
        image = b"".join(struct.pack(x.format, shown.get(x.name, x.fixed)) for x in POINTS.values())
        return part_of(image, first - BASE, count)

    def _shown(self, now: float) -> dict[str, int | bytes]:
        stored_wh, capacity_wh = self.block.stored_wh, self.block.rating.capacity_wh
        scale = _scale(capacity_wh, _UNIMPLEMENTED[_U16] - 1)
        return {
            **self._set,
            "Mn": b"wattlease",
            "Md": b"simulated block",
            "SN": self._name.encode(),
            "WSetRvrtRem": 0 if self._timer_ends_at == inf else ceil(self._timer_ends_at - now),
            "WSet_SF": self._watt_scale,
            "WSetPct_SF": _PERCENT_SCALE,
            "WHRtg": round(capacity_wh / 10**scale),
            "WHAvail": round(stored_wh / 10**scale),
            "SoC": round(stored_wh / capacity_wh * _PERCENT_STEPS),
            "SoH": _PERCENT_STEPS,
            "Sta": _ERROR if self._faults["crash"] else 0,
            "WH_SF": scale,
            "Pct_SF": _PERCENT_SCALE,
            "LocRemCtl": 0,
            "DERHb": int(now - self._born_at),
            "AlarmReset": 0,
        }

    def write(self, first: int, data: bytes, now: float) -> None:
        """All of it or none."""
        self.run_to(now)
        written = _decode(first, data)
        orders = not written.keys().isdisjoint(_SETPOINT)
        if orders and self._faults["crash"]:
            raise ModbusError(Refusal.FAILURE)
        self._set |= written
        if orders:
            timer_s = self._set["WSetRvrtTms"] * self._set["WSetEna"]
            self._timer_ends_at = now + timer_s if timer_s else inf
        self.block.move_to(self._setpoint_w())


def _decode(register: int, data: bytes) -> dict[str, int]:
    written = {}
    while data:
        point = POINTS.get(register)
        if not point or point.name not in _WRITABLE:
            raise ModbusError(Refusal.ADDRESS)
        if len(data) < (size := struct.calcsize(point.format)):
            raise ModbusError(Refusal.ADDRESS)
        (written[point.name],) = struct.unpack_from(point.format, data)
        if written[point.name] not in _WRITABLE[point.name]:
            raise ModbusError(Refusal.VALUE)
        register, data = register + size // REGISTER_BYTES, data[size:]
    return written
