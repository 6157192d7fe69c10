"""What each server draws at a given level, with its job running, frozen or gone."""

from dataclasses import dataclass, replace

import numpy as np

from wattlease.control.arrays import Floats, Ints, Mask, between, pick, select
from wattlease.control.frozen import derived
from wattlease.control.remembered import remembered
from wattlease.model.draws import cap_for_level_w, level_under_cap_w
from wattlease.model.lever import LEAST_SHARE


@dataclass(frozen=True, eq=False)
class Draws:
    """`cap_w` is an order as `model/lever.py` explains it. A level here is a mean over a swing."""

    rest_w: Floats
    """With no job at work on it."""
    low_w: Floats
    high_w: Floats
    capless: Mask
    """Its cap is not working, by its own meter."""
    blind: Mask
    """It cannot be metered or controlled, so it offers nothing."""
    still: Mask
    """No process of a job is there, or its meter has shown a frozen one at rest."""
    idle_w: Floats
    knee_w: Floats
    """Its hardware's lowest cap. An order under that is a throttle."""
    floor_w: Floats
    """The lowest order that its job allows. A least speed can put that above the knee."""
    left: Floats
    """The share of its job's draw on which a throttle has no effect. 1 if it has none."""
    lag_s: Floats
    """How much longer than rated its throttle takes."""
    dip: Floats
    """What a dip multiplies its least share by."""

    def __getitem__(self, servers: Ints) -> "Draws":
        """Of only these servers."""
        return Draws(*(pick(getattr(self, name), servers) for name in self.__match_args__))

    @derived
    def as_rated(self) -> "Draws":
        """As if every throttle did all that the site file says. A raise then rises furthest."""
        return replace(self, left=np.zeros_like(self.left), lag_s=np.zeros_like(self.lag_s))

    def with_capless(self, capless: Mask) -> "Draws":
        """As if just these servers' caps had failed."""
        return self._with_capless(capless) if (capless != self.capless).any() else self

    @remembered
    def _with_capless(self, capless: Mask) -> "Draws":
        return replace(self, capless=capless.copy())

    def share(self, cap_w: Floats) -> Floats:
        """The throttle that an order asks for. It is 1 from the lowest cap on."""
        return between((cap_w - self.idle_w) / self._span_w, 0, 1)

    def order_w(self, share: Floats) -> Floats:
        """The order that asks for this throttle."""
        return self.idle_w + share * self._span_w

    def order_for_w(self, level_w: Floats) -> Floats:
        """The order under which a running job has this level."""
        knee_w = self.running_w(self.knee_w)
        untouched_w = np.minimum(self._untouched_w, knee_w)
        share = (level_w - untouched_w) / np.maximum(knee_w - untouched_w, 1e-3)
        capped_w = np.maximum(cap_for_level_w(self.low_w, level_w), self.knee_w)
        return np.where(level_w < knee_w, self.order_w(share.clip(0)), capped_w)

    def running_w(self, cap_w: Floats) -> Floats:
        return self.under_w(cap_w, cap_w)

    def stopped_w(self, cap_w: Floats) -> Floats:
        """While it is frozen. Only the throttle that goes with that counts, until it is `still`."""
        return self.under_w(cap_w, cap_w, np.zeros_like(self.still))

    @remembered
    def level_w(self, cap_w: Floats, run: Mask) -> Floats:
        """With its job running, or else frozen."""
        return self.under_w(cap_w, cap_w, run)

    def under_w(self, cap_w: Floats, in_force_w: Floats, run: Mask | None = None) -> Floats:
        """With the throttle of one order, while the cap of another is in force."""
        capped_w = level_under_cap_w(self.low_w, self.high_w, self._in_effect_w(in_force_w))
        if (share := self._share(cap_w, run)) is None:
            return capped_w
        untouched_w = np.minimum(self._untouched_w, capped_w)
        level_w = capped_w - (1 - share) * (capped_w - untouched_w)
        return level_w if run is None else select(~run & self.still, self.rest_w, level_w)

    def bitten_w(self, cap_w: Floats, in_force_w: Floats, run: Mask) -> Floats:
        """The same just after an order, with the dip that one to the floor begins with."""
        dips = (cap_w <= self.floor_w + 1) & (self.floor_w < self.knee_w)
        dipped_w = self.order_w(np.maximum(self.share(cap_w) * self.dip, LEAST_SHARE))
        level_w = self.under_w(select(dips, np.minimum(dipped_w, cap_w), cap_w), in_force_w, run)
        return np.maximum(level_w, self.under_w(cap_w, cap_w, run))

    def occupied_w(self, cap_w: Floats, busy: Mask) -> Floats:
        """With its job running, or else gone."""
        return select(busy | self.blind, self.running_w(cap_w), self.rest_w)

    def swing_w(
        self, cap_w: Floats, run: Mask | None = None, in_force_w: Floats | None = None
    ) -> Floats:
        """How far a job goes either side of its level."""
        top_w = self._in_effect_w(cap_w if in_force_w is None else in_force_w)
        swing_w = (between(top_w, self.low_w, self.high_w) - self.low_w) / 2
        if (share := self._share(cap_w, run)) is None:
            return swing_w
        swing_w *= share + (1 - share) * self.left
        return swing_w if run is None else swing_w * (run | ~self.still)

    def _share(self, cap_w: Floats, run: Mask | None) -> Floats | None:
        """None if no server is throttled, which spares most looks some passes."""
        if run is None or run.all():
            return self.share(cap_w) if (cap_w < self.knee_w).any() else None
        return select(run, self.share(cap_w), self._frozen_share)

    def _in_effect_w(self, cap_w: Floats) -> Floats:
        return np.maximum(cap_w, self._uncappable_w)

    @derived
    def _frozen_share(self) -> Floats:
        return self.share(self.floor_w)

    @derived
    def _span_w(self) -> Floats:
        return np.maximum(self.knee_w - self.idle_w, 1e-3)

    @derived
    def _uncappable_w(self) -> Floats:
        """What no cap takes: up to the lowest, or all of its draw if its cap has failed."""
        return select(self.capless, self.high_w, np.maximum(self.knee_w, self.rest_w))

    @derived
    def _untouched_w(self) -> Floats:
        """What no throttle takes."""
        return self.idle_w + ((self.low_w + self.high_w) / 2 - self.idle_w) * self.left
