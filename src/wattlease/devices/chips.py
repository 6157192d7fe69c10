"""A server capped and metered chip by chip."""

from collections import deque
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from typing import Protocol

from wattlease.devices.control import PROBE_SHARE, Limited, Limits, restoring
from wattlease.devices.split import ChipDemand, split
from wattlease.model.ports import DeviceError

SAMPLE_S = 0.25
MEMORY_SAMPLES = 120
"""A chip's want is its highest draw in this many samples, which spans a job's swings."""
HEADROOM = 1.1
HELD_SHARE = 0.95
"""A chip that draws this share of its limit would draw more without it."""
FLOOR_SLACK = 1.02


class ChipMeter(Protocol):
    @property
    def name(self) -> str: ...

    def draw_w(self) -> float: ...


class Chip(ChipMeter, Limited, Protocol):
    def range_w(self) -> tuple[float, float]: ...

    def limit_w(self) -> float: ...

    def set_limit(self, limit_w: float) -> None: ...


Found = tuple[Sequence[Chip], Sequence[ChipMeter]]
"""Alike chips that are capped, and parts that are only metered."""


class Bank:
    """One driver's parts. After a failure they are looked for again: the driver may be back."""

    def __init__(self, find: Callable[[], Found]) -> None:
        self._find = find
        self._found: Found | None = None
        self._chip_draws_w: deque[float] = deque(maxlen=MEMORY_SAMPLES)
        self._other_draws_w: deque[float] = deque(maxlen=MEMORY_SAMPLES)

    def _parts(self) -> Found:
        if self._found is None:
            self._found = self._find()
        return self._found

    @property
    def chips(self) -> Sequence[Chip]:
        return self._parts()[0]

    @property
    def uncapped_w(self) -> float:
        return max(self._other_draws_w, default=0.0)

    def draw_w(self) -> float:
        chips, others = self._parts()
        try:
            chips_w = [chip.draw_w() for chip in chips]
            others_w = sum(part.draw_w() for part in others)
        except DeviceError:
            self._found = None
            raise
        self._chip_draws_w.append(max(chips_w, default=0.0))
        self._other_draws_w.append(others_w)
        return sum(chips_w) + others_w

    def claims(self) -> list[tuple[Chip, ChipDemand]]:
        """All claim the busiest one's draw, since a job runs at its slowest chip's speed."""
        drawn_w = max(self._chip_draws_w, default=0.0)
        claims = []
        for chip in self.chips:
            lowest_w, highest_w = chip.range_w()
            held = drawn_w >= HELD_SHARE * chip.limit_w()
            wanted_w = highest_w if held else HEADROOM * drawn_w
            claims.append((chip, ChipDemand(lowest_w, wanted_w, highest_w)))
        return claims


class ChipControl:
    """The server draws what its chips do, plus `rest_w` for fans, drives and supplies."""

    sample_s = SAMPLE_S

    def __init__(self, banks: Sequence[Bank], rest_w: float) -> None:
        self._banks = banks
        self._rest_w = rest_w

    def draw_w(self) -> float:
        return self._rest_w + sum(bank.draw_w() for bank in self._banks)

    def range_w(self) -> tuple[float, float]:
        ranges_w = [chip.range_w() for chip in self._chips()]
        return (
            self._uncapped_w() + sum(lowest_w for lowest_w, _ in ranges_w),
            self._uncapped_w() + sum(highest_w for _, highest_w in ranges_w),
        )

    def set_cap(self, cap_w: float) -> None:
        claims: list[tuple[Chip, ChipDemand]] = []
        failures: list[DeviceError] = []
        for bank in self._banks:
            try:
                claims += bank.claims()
            except DeviceError as error:
                failures.append(error)
        # Chips that cannot be reached may draw anything, which leaves the others nothing.
        budget_w = 0.0 if failures else cap_w - self._uncapped_w()
        limits_w = split(budget_w, [claim for _, claim in claims])
        wanted = [(chip, limit_w) for (chip, _), limit_w in zip(claims, limits_w, strict=True)]
        # Lowering first keeps the sum under the cap while watts move from one chip to another.
        failures += _try_each(partial(_lower, *each) for each in wanted)
        failures = failures or _try_each(partial(_raise, *each) for each in wanted)
        if failures:
            raise failures[0]
        floor_w = self._rest_w + sum(limits_w)
        if floor_w > FLOOR_SLACK * cap_w:
            raise DeviceError(
                f"asked for {cap_w:.0f} W, but the chips' lowest limits and rest_w come to "
                f"{floor_w:.0f} W: run `wattlease calibrate` and correct min_cap_w"
            )

    def probe(self, min_cap_w: float) -> None:
        for chip in self._chips():
            lowest_w, highest_w = chip.range_w()
            now_w = min(chip.limit_w(), highest_w)
            with restoring(chip):
                chip.set_limit(min(now_w, max(lowest_w, PROBE_SHARE * now_w)))

    def limits(self) -> Limits:
        return {name: value for chip in self._chips() for name, value in chip.limits().items()}

    def restore(self, limits: Limits) -> None:
        if failures := _try_each(partial(chip.restore, limits) for chip in self._chips()):
            raise failures[0]

    def _chips(self) -> list[Chip]:
        return [chip for bank in self._banks for chip in bank.chips]

    def _uncapped_w(self) -> float:
        return self._rest_w + sum(bank.uncapped_w for bank in self._banks)


def _lower(chip: Chip, limit_w: float) -> None:
    # An equal limit is written too: that is how a locked or disabled one is found out.
    if limit_w <= chip.limit_w():
        chip.set_limit(limit_w)


def _raise(chip: Chip, limit_w: float) -> None:
    if limit_w > chip.limit_w():
        chip.set_limit(limit_w)


def _try_each(steps: Iterable[Callable[[], None]]) -> list[DeviceError]:
    """One chip's failure must not leave the others as they were."""
    failures = []
    for step in steps:
        try:
            step()
        except DeviceError as error:
            failures.append(error)
    return failures
