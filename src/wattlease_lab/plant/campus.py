"""What a site has behind its feeds' meters, beside its servers: cooling, other loads, batteries.

It needs only each hall's watts, so its cost does not grow with the number of servers.
"""

from math import inf
from random import Random

import numpy as np
from msgspec import Struct

from wattlease_lab.plant.battery import BlockRating
from wattlease_lab.plant.physics import Fans, Meters, Reals
from wattlease_lab.plant.registers import ModbusError, Refusal, floats, part_of
from wattlease_lab.plant.sunspec import SunSpecBlock

METER_NOISE = 0.002


class LoadStep(Struct, frozen=True):
    at_s: float
    feed: int
    rise_w: float


class CampusPlan(Struct, frozen=True):
    feed_of_hall: tuple[int, ...]
    blocks: tuple[BlockRating, ...]
    steps: tuple[LoadStep, ...]
    cooling_share: float
    cooling_s: float
    meter_lag_s: float
    seed: int

    @property
    def feeds(self) -> int:
        return max(self.feed_of_hall) + 1

    @property
    def meter_names(self) -> list[str]:
        return [f"feed-{number}" for number in range(self.feeds)]

    @property
    def block_names(self) -> list[str]:
        return [f"battery-{number}" for number in range(len(self.blocks))]


class FeedLoads:
    """Each feed's true watts.

    The cooling must be settled at time 0, however the site came up. So until then it stands at
    what each hall first drew, and from then on it follows the halls.
    """

    def __init__(self, plan: CampusPlan) -> None:
        self._plan = plan
        self._cooling, self._cooled_s = Fans(1.0, plan.cooling_s), 0.0
        self._first_w = np.zeros(len(plan.feed_of_hall))
        self._never_off = np.zeros(len(plan.feed_of_hall), bool)
        parts = (*plan.feed_of_hall, *(x.feed for x in plan.blocks), *(x.feed for x in plan.steps))
        self._feed_of = np.array(parts, np.intp)

    def follow(self, t_s: float, halls_w: Reals, blocks_w: Reals) -> Reals:
        """Call it with times that do not go back."""
        plan = self._plan
        if t_s < 0:
            cooled_w = self._first_w = np.where(self._first_w > 0, self._first_w, halls_w)
        else:
            cooled_w = self._cooling.follow(t_s - self._cooled_s, halls_w.copy(), self._never_off)
            self._cooled_s = t_s
        others_w = [step.rise_w * (step.at_s <= t_s) for step in plan.steps]
        parts_w = np.concatenate([halls_w + plan.cooling_share * cooled_w, -blocks_w, others_w])
        feeds_w: Reals = np.bincount(self._feed_of, parts_w, plan.feeds).astype(float)
        return feeds_w


class FeedMeter:
    """Its `Registers`. The first two hold its watts."""

    answers = True

    def __init__(self) -> None:
        self.shown_w = 0.0

    def read(self, first: int, count: int, now: float) -> bytes:
        return part_of(floats(self.shown_w), first, count)

    def write(self, first: int, data: bytes, now: float) -> None:
        raise ModbusError(Refusal.FUNCTION)


class Campus:
    """Its times are on the clock of whoever runs it. Time 0 has not come until `zero` is set."""

    def __init__(self, plan: CampusPlan, now: float) -> None:
        ratings = zip(plan.block_names, plan.blocks, strict=True)
        self.blocks = {name: SunSpecBlock(name, rating, now) for name, rating in ratings}
        self.meters = {name: FeedMeter() for name in plan.meter_names}
        self.halls_w: Reals = np.zeros(len(plan.feed_of_hall))
        """As the plants of its servers last reported them."""
        self.zero = inf
        self._loads = FeedLoads(plan)
        self._lagging = Meters(plan.meter_lag_s, np.ones(plan.feeds))
        self._rng = np.random.default_rng(Random(f"{plan.seed} feed meters").getrandbits(64))

    def blocks_w(self, now: float) -> Reals:
        for each in self.blocks.values():
            each.run_to(now)
        return np.array([each.block.output_w for each in self.blocks.values()])

    def step(self, now: float) -> Reals:
        """Refresh the meters. Gives each feed's true watts."""
        feeds_w = self._loads.follow(now - self.zero, self.halls_w, self.blocks_w(now))
        shown_w = self._lagging.show(now, feeds_w)[0] * self._rng.normal(
            1, METER_NOISE, len(feeds_w)
        )
        for meter, each_w in zip(self.meters.values(), shown_w.tolist(), strict=True):
            meter.shown_w = each_w
        return feeds_w
