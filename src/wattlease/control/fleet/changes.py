"""Each server's last change of cap or of running, and what its meter has shown since."""

import numpy as np

from wattlease.control.arrays import LONG_AGO, Floats, Ints, Mask
from wattlease.control.fleet.descent import Draws, cap_course
from wattlease.control.fleet.inventory import Inventory
from wattlease.control.fleet.standing import Standing
from wattlease.model.leases import Phase
from wattlease.model.slices import PERIOD_S

ERROR_SAMPLES = 10
"""A server's error is the mean of about this many readings."""
TRUSTED_SHORTFALL = 0.015
"""Jobs that draw less than usual can take it back at any time, so little of that is lent out."""
TRIM = 0.02
"""After a change smaller than this share, a server's last reading still stands."""
DATED_S = 0.1
"""An agent's date for a freeze is taken if it is earlier by this much."""
FAR_ABOVE = 1.05
"""A server that is first seen this far over its level is carrying out another leader's order."""


class Changes:
    def __init__(self, inventory: Inventory) -> None:
        self._inventory = inventory
        self._timing, self._ratings = inventory.site.timing, inventory.site.ratings
        count = inventory.count
        self._cap_w = np.zeros(count, np.float32)
        self._running = np.zeros(count, bool)
        self._by_stop = np.zeros(count, bool)
        """Its last change may have been a stop, and not a new cap on a job that was stopped."""
        self._last_w = np.zeros(count, np.float32)
        self._overcount_j = np.zeros(inventory.halls)
        self._error_w = np.zeros(count, np.float32)
        self._error_samples = np.zeros(count, np.float32)
        self._sampled_at = np.full(count, LONG_AGO)
        self.at = np.full(count, LONG_AGO)
        """When the last change began."""
        self.was_w = np.zeros(count, np.float32)
        """Its level then."""
        self._fell_at = np.full(count, LONG_AGO)
        self._fell_from_w = np.zeros(count, np.float32)
        self.trimmed = np.zeros(count, bool)
        self.proved_cap_w = inventory.peak_w.copy()
        """The highest cap that it has had since its meter last showed one holding it down."""

    def note(self, standing: Standing, draws: Draws, level_w: Floats, draw_w: Floats) -> None:
        cap_w, running, heard = standing.cap_w, standing.running, standing.heard
        differs = (cap_w != self._cap_w) | (running != self._running)
        at = np.flatnonzero(differs & (heard > LONG_AGO))
        if not len(at):
            return
        first, level_w, draw_w = self._cap_w[at] == 0, level_w[at], draw_w[at]
        falling = draw_w > FAR_ABOVE * np.where(running[at], cap_w[at], level_w)
        self.was_w[at] = np.where(first, np.where(falling, draw_w, level_w), self._last_w[at])
        self.at[at] = np.where(first & ~falling, LONG_AGO, heard[at])
        self._note_ended(standing, at, level_w)
        self._note_caps(standing, draws, at)
        # What a cap did before a stop says nothing of it now: the server may have booted.
        self.proved_cap_w[at] = np.where(
            running[at] & ~self._running[at],
            self._inventory.peak_w[at],
            np.maximum(self.proved_cap_w[at], cap_w[at]),
        )
        self._by_stop[at] = first | self._running[at]
        self._cap_w[at], self._running[at] = cap_w[at], running[at]
        self.trimmed[at] = trimmed = np.abs(level_w - self.was_w[at]) < TRIM * level_w
        self._error_w[at[~trimmed]] = self._error_samples[at[~trimmed]] = 0
        self._error_samples[at] //= 2

    def date_freezes(self, standing: Standing, draws: Draws, stopped_s: Floats) -> None:
        """Its agent knows when a job was frozen, which a new leader would take to be just now."""
        at = np.flatnonzero((stopped_s > 0) & (self.at > standing.heard - stopped_s + DATED_S))
        at = at[~standing.running[at] & ~draws.sliced[at] & self._by_stop[at]]
        self.at[at], self.was_w[at] = standing.heard[at] - stopped_s[at], draws.high_w[at]

    def verified(self, standing: Standing, draws: Draws) -> Mask:
        """The servers whose meters have been read since their last change settled."""
        ratings, running = self._ratings, standing.running
        stop_s = ratings.pause_settle_s + draws.stop.lag_s
        settle_s = np.where(running, ratings.cap_settle_s, stop_s)
        # Its cap can be checked only at the top of a slice.
        settle_s[draws.sliced & ~running] = ratings.cap_settle_s + PERIOD_S
        return np.greater(standing.heard, self.at + settle_s + ratings.meter_lag_s + 1e-3)

    def unsampled(self, steady: Mask, heard: Floats) -> Ints:
        """Those of these servers that have a new reading."""
        fresh = np.flatnonzero(steady & (heard > self._sampled_at + self._timing.renew_s / 2))
        self._sampled_at[fresh] = heard[fresh]
        return fresh

    def prove_caps(self, servers: Ints, draw_w: Floats) -> None:
        """A draw under the cap shows only that the job wants no more at the moment."""
        cap_w, ratings = self._cap_w[servers], self._ratings
        pinned = draw_w >= cap_w * (1 - ratings.meter_bias - 2 * ratings.meter_noise - 1e-3)
        self.proved_cap_w[servers[pinned]] = cap_w[pinned]

    def learn_errors(self, servers: Ints, seen_w: Floats, capless: Mask) -> None:
        """`seen_w`: how far each of these is from its level."""
        samples = np.minimum(self._error_samples[servers] + 1, ERROR_SAMPLES)
        self._error_samples[servers] = samples
        self._error_w[servers] += (seen_w - self._error_w[servers]) / samples
        # Its level is unknown until its cap is seen to work, so there is no error to learn.
        self._error_w[capless] = self._error_samples[capless] = 0

    def errors_w(self, standing: Standing, level_w: Floats) -> tuple[Floats, Floats]:
        """By hall: what meters show beyond the levels, and the part of it on stopped servers."""
        by_hall, error_w = self._inventory.by_hall, self._error_w * standing.responsive
        trusted_w = np.maximum(by_hall(error_w), -TRUSTED_SHORTFALL * by_hall(level_w))
        return trusted_w, by_hall(error_w * ~standing.running)

    def likely_w(self, standing: Standing, draws: Draws, level_w: Floats, metered: Mask) -> Floats:
        """Readings are a second old, so a server that is changing is placed by the model."""
        ratings, now, likely_w = self._ratings, standing.now, level_w.copy()
        moving = np.flatnonzero(~metered & (self.at > now - ratings.cap_settle_s))
        if len(moving):
            stopped_w = np.maximum(draws.stopped_w(self._cap_w), self._inventory.idle_w)[moving]
            quick = np.minimum(self.was_w[moving], level_w[moving]) < stopped_w + 1
            settle_s = np.where(quick, ratings.pause_settle_s, ratings.cap_settle_s) + 1e-3
            left = 1 - np.clip((now - self.at[moving]) / settle_s, 0, 1)
            likely_w[moving] += (self.was_w[moving] - level_w[moving]) * left
        self._last_w = np.maximum(likely_w, level_w)
        if len(quiet := np.flatnonzero(standing.silent)):
            left, failed = cap_course(ratings, now - standing.likely_lapse_at(quiet, self._timing))
            inventory, cap_w = self._inventory, standing.cap_w.copy()
            # The cap starts to fall from the most that the job can want.
            from_w = np.minimum(cap_w[quiet], draws.high_w[quiet] + inventory.checkpoint_w[quiet])
            cap_w[quiet] = from_w - np.maximum(from_w - inventory.safe_cap_w[quiet], 0) * (1 - left)
            lapsed_w = draws.level_w(cap_w, standing.running)[quiet]
            likely_w[quiet] -= np.maximum(likely_w[quiet] - lapsed_w, 0) * (1 - failed)
            self._last_w[quiet] = likely_w[quiet]
        return likely_w

    def take_overcount_j(self) -> Floats:
        """By hall: energy in earlier snapshots that later news shows was not drawn."""
        overcount_j, self._overcount_j = self._overcount_j, np.zeros(self._inventory.halls)
        return overcount_j

    def _note_caps(self, standing: Standing, draws: Draws, at: Ints) -> None:
        """A job that starts while its cap is still falling starts above its level."""
        fell = at[standing.cap_w[at] < self._cap_w[at]]
        self._fell_at[fell], self._fell_from_w[fell] = standing.heard[fell], self._cap_w[fell]
        falling = self._fell_at[at] + self._ratings.cap_settle_s > standing.heard[at]
        if len(early := at[falling & standing.running[at] & ~self._running[at]]):
            self.was_w[early] = draws.running_w(self._fell_from_w)[early]

    def _note_ended(self, standing: Standing, at: Ints, level_w: Floats) -> None:
        """An agent finds that its job has ended only when it next looks, half a renewal late."""
        ended = self._running[at] & (standing.phase[at] >= Phase.DONE)
        at, level_w = at[ended], level_w[ended]
        late_s = standing.now - standing.heard[at] + self._timing.renew_s / 2
        np.add.at(self._overcount_j, self._inventory.hall[at], (self.was_w[at] - level_w) * late_s)
