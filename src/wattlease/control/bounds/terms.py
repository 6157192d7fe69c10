"""What each server adds to a bound, under some orders at some time."""

from abc import ABC, abstractmethod
from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import Floats, Mask
from wattlease.control.bounds.allowances import meter_deviation
from wattlease.control.bounds.failed_caps import CapRisk
from wattlease.control.bounds.sums import ScopeSums
from wattlease.control.groups import Groups
from wattlease.control.servers.snapshot import SiteSnapshot


class Losses(NamedTuple):
    """By server: how much more it draws if it is cut off, and so never gets its order."""

    mean_w: Floats
    off: Mask | None = None
    """Its loss is a boot, which a person can cause with no fault at all."""


class ServerTerms(ABC):
    """Arrays have one element a server. They add up, so a change to a few is a small update.

    The attributes are all that a bound on the mean needs. The methods are called only for the rest.
    """

    view: SiteSnapshot
    level_w: Floats
    """The most that its mean over a swing can be, if its order arrives."""
    risks: tuple[CapRisk, ...] = ()
    """The caps and throttles that may fail. `level_w` includes their expected share."""
    losses: Losses | None = None
    """None if every order has been acknowledged."""

    @property
    def units(self) -> Groups:
        """The sets of servers that swing together."""
        return self.view.units

    def levels_w(self) -> ScopeSums:
        return ScopeSums(self.view.inventory.scopes, self.level_w)

    def low_w(self) -> Floats:
        """Any job can end and any server can fail, so only a reading can put it over this."""
        return self.view.inventory.off_w

    def likely_w(self) -> Floats:
        """The best estimate of its mean: what it draws now, unless the orders take it lower."""
        return np.minimum(self.view.estimate_w, self.level_w)

    @abstractmethod
    def swing_w(self) -> Floats:
        """How far its job's swing can take it over its level."""

    def late_w(self) -> Floats | None:
        """What it can draw over its level for a moment, while a new cap takes hold."""
        return None

    def meter_variances(self) -> tuple[Floats, Floats]:
        """Of the error that meters put in `low_w`, and in `level_w`."""
        variance = (self.level_w * meter_deviation(self.view.ratings)) ** 2
        return 0 * variance, variance

    def offset_w(self, scope: int) -> float:
        """What meters have shown a scope to draw beyond its servers' levels."""
        return self.view.offset_w(scope)

    def sudden_failure_w(self, scope: int) -> float | None:
        """What one failed cap can add, if no time is left to make up for it. Otherwise None."""
        return None
