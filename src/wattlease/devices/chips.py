"""A server capped and metered chip by chip."""

import time
from collections import deque
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from typing import NoReturn, Protocol

from wattlease.devices.calls import DriverCalls
from wattlease.devices.control import PROBE_SHARE, Limited, Limits, restoring
from wattlease.devices.side_by_side import side_by_side
from wattlease.devices.split import ChipDemand, split
from wattlease.model.ports import DeviceError

SAMPLE_S = 0.25
MEMORY_SAMPLES = 120
"""A chip's want is its highest draw in this many samples, which spans a job's swings."""
HEADROOM = 1.1
HELD_SHARE = 0.95
"""A chip that draws this share of its limit would draw more without it."""
FLOOR_SLACK = 1.02
REOPEN_REST = 20
"""No cap can be set while a driver starts, so a slow one gets one part in this many of the time."""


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


class MissingChip:
    """Stands for a part that could not be opened, so that the others still can be."""

    def __init__(self, name: str, cause: str) -> None:
        self.name, self._cause = name, cause

    def _fail(self, *_: object, **__: object) -> NoReturn:
        raise DeviceError(self._cause)

    draw_w = range_w = limit_w = set_limit = limits = restore = _fail


def counted(gpus: Sequence[Chip], count: int) -> Found:
    """A GPU that the driver has dropped still draws power, which a sum of the others would hide."""
    if len(gpus) != count:
        cause = f"the driver shows {len(gpus)} GPUs, but the site file says {count}"
        return [MissingChip("a missing GPU", cause), *gpus], []
    return gpus, []


class _IsolatedChip:
    def __init__(self, chip: Chip, calls: DriverCalls) -> None:
        self.name = chip.name
        self._chip, self._call = chip, partial(calls.call, chip.name)

    def draw_w(self) -> float:
        return self._call(self._chip.draw_w)

    def range_w(self) -> tuple[float, float]:
        return self._call(self._chip.range_w)

    def limit_w(self) -> float:
        return self._call(self._chip.limit_w)

    def set_limit(self, limit_w: float) -> None:
        self._call(self._chip.set_limit, limit_w)

    def limits(self) -> Limits:
        return self._call(self._chip.limits)

    def restore(self, limits: Limits) -> None:
        self._call(self._chip.restore, limits)


class Bank:
    """One driver's parts. After a failure they are looked for again: the driver may be back."""

    def __init__(self, find: Callable[[], Found]) -> None:
        self._find = find
        self.calls = DriverCalls()
        self._found: Found | None = None
        self._reopen_at = 0.0
        self._chip_draws_w: deque[float] = deque(maxlen=MEMORY_SAMPLES)
        self._other_draws_w: deque[float] = deque(maxlen=MEMORY_SAMPLES)

    def _parts(self) -> Found:
        # A driver is not started afresh under a call that it has yet to answer.
        if self.calls.failed and not self.calls.hung and time.monotonic() >= self._reopen_at:
            self._found, self.calls.failed = None, False
        return self._found or self.calls.call("the driver", self._open)

    def _open(self) -> Found:
        began_at = time.monotonic()
        chips, others = self._find()
        took_s = time.monotonic() - began_at
        self._reopen_at = began_at + REOPEN_REST * took_s if took_s > SAMPLE_S else 0.0
        found = self._found = [_IsolatedChip(chip, self.calls) for chip in chips], others
        return found

    @property
    def chips(self) -> Sequence[Chip]:
        return self._parts()[0]

    @property
    def uncapped_w(self) -> float:
        return max(self._other_draws_w, default=0.0)

    def draw_w(self) -> float:
        chips, others = self._parts()
        chips_w = [chip.draw_w() for chip in chips]
        self._chip_draws_w.append(max(chips_w, default=0.0))
        self._read_others(others)
        return sum(chips_w) + self._other_draws_w[-1]

    def _read_others(self, others: Sequence[ChipMeter]) -> None:
        self._other_draws_w.append(sum(self.calls.call(part.name, part.draw_w) for part in others))

    def claim(self, claims: list[tuple[Chip, ChipDemand]]) -> None:
        """Add a claim for each chip that answers, and then raise the first failure."""
        chips, others = self._parts()
        steps = [partial(self._claim_for, chip, claims) for chip in chips]
        if not self._other_draws_w:  # What has never been read must not count as nothing.
            steps.append(partial(self._read_others, others))
        if failures := _try_each(steps):
            raise failures[0]

    def _claim_for(self, chip: Chip, claims: list[tuple[Chip, ChipDemand]]) -> None:
        """All claim the busiest one's draw, since a job runs at its slowest chip's speed."""
        drawn_w = max(self._chip_draws_w, default=0.0)
        lowest_w, highest_w = chip.range_w()
        held = drawn_w >= HELD_SHARE * chip.limit_w()
        wanted_w = highest_w if held else HEADROOM * drawn_w
        claims.append((chip, ChipDemand(lowest_w, wanted_w, highest_w)))


class ChipControl:
    """The server draws what its chips do, plus `rest_w` for fans, drives and supplies."""

    sample_s = SAMPLE_S

    def __init__(self, banks: Sequence[Bank], rest_w: float) -> None:
        self._banks = banks
        self._rest_w = rest_w

    @property
    def hung_calls(self) -> int:
        return sum(bank.calls.hung for bank in self._banks)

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
        failures = _try_each(partial(bank.claim, claims) for bank in self._banks)
        limits_w = split(cap_w - self._uncapped_w(), [claim for _, claim in claims])
        wanted = [(chip, limit_w) for (chip, _), limit_w in zip(claims, limits_w, strict=True)]
        # Lowering first keeps the sum under the cap while watts move from one chip to another.
        failures = failures or side_by_side(partial(_lower, *each) for each in wanted)
        if failures:
            # A chip that takes no limit may draw anything, which leaves the others nothing.
            side_by_side(partial(_lower, chip, claim.lowest_w) for chip, claim in claims)
            raise failures[0]
        if failures := side_by_side(partial(_raise, *each) for each in wanted):
            raise failures[0]
        floor_w = self._rest_w + sum(limits_w)
        if floor_w > FLOOR_SLACK * cap_w:
            raise DeviceError(
                f"asked for {cap_w:.0f} W, but the chips' lowest limits and rest_w come to "
                f"{floor_w:.0f} W: run `wattlease calibrate` and correct min_cap_w"
            )

    def probe(self, min_cap_w: float) -> None:
        for chip in self._chips():
            _probe(chip)

    def cap_w(self) -> float:
        return self._uncapped_w() + sum(chip.limit_w() for chip in self._chips())

    def limits(self) -> Limits:
        return {name: value for chip in self._chips() for name, value in chip.limits().items()}

    def restore(self, limits: Limits) -> None:
        if failures := _try_each(partial(chip.restore, limits) for chip in self._chips()):
            raise failures[0]

    def _chips(self) -> list[Chip]:
        return [chip for bank in self._banks for chip in bank.chips]

    def _uncapped_w(self) -> float:
        return self._rest_w + sum(bank.uncapped_w for bank in self._banks)


def _probe(chip: Chip) -> None:
    lowest_w, highest_w = chip.range_w()
    now_w = min(chip.limit_w(), highest_w)
    tried_w = min(now_w, max(lowest_w, PROBE_SHARE * now_w))
    with restoring(chip, ours=lambda: chip.limit_w() * FLOOR_SLACK >= tried_w):
        chip.set_limit(tried_w)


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
