"""Each server's last change of level or of running, and what its meter has shown since."""

import numpy as np

from wattlease.control.arrays import LONG_AGO, Floats, Ints, Mask, excess
from wattlease.control.scopes import WHOLE_SITE
from wattlease.control.servers.draw_models import safe_caps_w
from wattlease.control.servers.draws import Draws
from wattlease.control.servers.inventory import Inventory
from wattlease.control.servers.standing import Standing
from wattlease.model import leases
from wattlease.model.draws import cap_left, throttle_left
from wattlease.model.leases import Phase
from wattlease.model.lever import SLOPE_S
from wattlease.model.timing import Ratings

ERROR_SAMPLES = 10
"""A server's error is the mean of about this many readings."""
TRIM = 0.02
"""After a change smaller than this share, a server's last reading still stands."""
FAILURE_S = 60.0
"""An ignored command looks like a stuck cap, so one failure is held against a server this long."""
FROZEN_S = 30.0
"""A meter that is rated with noise does not repeat one value under a running job for this long."""
SLOW_METER_S = 1.0
"""A meter may lag by this much more than its rating, and still void no offer."""
FAR_ABOVE = 1.05
"""A server that is first seen this far over its level is carrying out another leader's order."""


class Changes:
    def __init__(self, inventory: Inventory, since: float = LONG_AGO) -> None:
        """`since` is when this leader began to watch."""
        self._inventory, self._since = inventory, since
        self._timing = inventory.site.timing
        count = inventory.count
        self._cap_w = np.zeros(count, np.float32)
        self._running = np.zeros(count, bool)
        self._rise_cap_w: Floats = np.zeros(count, np.float32)
        self._last_w: Floats = np.zeros(count, np.float32)
        self._overcount_j = np.zeros(inventory.scopes.sections)
        self.error_w = np.zeros(count, np.float32)
        """What its meter shows beyond its level."""
        self._error_samples = np.zeros(count, np.float32)
        self._sampled_at = np.full(count, LONG_AGO)
        self.at = np.full(count, LONG_AGO)
        """When the last change was heard of."""
        self.head_start_s = np.zeros(count, np.float32)
        """How long before that it is known to have begun."""
        self.was_w = np.zeros(count, np.float32)
        """Its level then."""
        self.bitten_w = np.zeros(count, np.float32)
        """Its level once the throttle of that change has bitten, and before any cap has."""
        self.from_w = np.zeros(count, np.float32)
        """Where its last cap started from. A change of its throttle alone leaves these two."""
        self.capped_at = np.full(count, LONG_AGO)
        self.rose_at = np.full(count, LONG_AGO)
        """When its throttle last began a slope."""
        self.sloped_from_w = np.zeros(count, np.float32)
        """The order that it had before that."""
        self._started_at = np.full(count, LONG_AGO)
        """When its job was launched or resumed, until a reading has shown it at work."""
        self._failed_at = np.full(count, LONG_AGO)
        self._reading_w: Floats = np.zeros(count, np.float32)
        self._moved_at = np.full(count, LONG_AGO)
        self._tried_s = self._ratings.cap_check_s + self._timing.renew_s
        self._misread = self._ratings.meter_bias + 2 * self._ratings.meter_noise + 1e-3
        self._by_run, self._rising, self._silent = np.zeros((3, count), bool)
        self.trimmed = np.zeros(count, bool)
        self.frozen: Mask = np.zeros(count, bool)
        """Its meter has long repeated a value that is under what its job should draw."""
        self.unmoved: Mask = np.zeros(count, bool)
        """It has repeated such a value at all. So does a coarse meter under a job that waits."""
        self.proved_cap_w = inventory.peak_w.copy()
        """The highest cap that it has had since its meter last showed one holding it down."""

    @property
    def _ratings(self) -> Ratings:
        return self._inventory.ratings

    def go_by(self, inventory: Inventory) -> None:
        """Take up its ratings, which change as caps are timed."""
        if inventory.ratings.cap_settle_s > self._ratings.cap_settle_s:
            # A raise would now seem less far along. It has got at least as far as its meter shows.
            self.from_w = np.maximum(self.from_w, np.minimum(self._reading_w, self._cap_w))
        self._inventory = inventory

    def note_raises(self, rise_cap_w: Floats) -> None:
        """One that was sent since the last look may be acknowledged, and over, by this one."""
        self._rising = rise_cap_w > 0
        self._last_w = np.maximum(self._last_w, rise_cap_w)
        self._rise_cap_w = rise_cap_w

    def note(self, standing: Standing, draws: Draws, level_w: Floats, draw_w: Floats) -> None:
        cap_w, running, heard = standing.cap_w, standing.running, standing.heard
        # One that was sent a raise and is now stopped may have run in between.
        ran = self._running | (self._rising & ~running & ~standing.rising & ~standing.off)
        # One that was silent may have taken an earlier leader's raise, and lapsed back to the cap
        # that it last reported. Only its meter shows that.
        unreported = self._silent & ~standing.silent & (cap_w == self._cap_w)
        over = draw_w > np.maximum(cap_w, draws.knee_w) * (1 + self._misread)
        unreported &= over
        # So may one whose first reading hid that the last leader's cap had yet to take.
        far_over = draw_w > np.maximum(cap_w, draws.knee_w) * FAR_ABOVE
        unreported |= far_over & (self.at == LONG_AGO) & (cap_w == self._cap_w) & (cap_w > 0)
        if unreported.any():
            self._rise_cap_w = np.maximum(self._rise_cap_w, draw_w * unreported)
        # One that is back at its old cap may have had the higher one, and be falling from that.
        moved = (cap_w != self._cap_w) | ((self._rise_cap_w > cap_w + 1) & ~standing.rising)
        at = np.flatnonzero((moved | (running != ran)) & (heard > LONG_AGO))
        if len(at):
            # A stop that follows its throttle closely does not show that the throttle took.
            retried_at = self.at[at] + self._ratings.throttle_check_s + self._ratings.pause_settle_s
            follows = ~(moved | running | draws.still)[at] & self._running[at]
            follows &= (heard[at] < retried_at) & (self.bitten_w[at] < self.was_w[at] - 1)
            self._running[at[follows]], at = False, at[~follows]
            self._note_levels(standing, draws, at, ran, level_w[at], draw_w[at])
            # What a cap did before a stop says nothing of it now: the server may have booted.
            self.proved_cap_w[at] = np.where(
                running[at] & ~ran[at],
                self._inventory.peak_w[at],
                np.maximum(self.proved_cap_w[at], np.maximum(cap_w[at], self._rise_cap_w[at])),
            )
            self._cap_w[at], self._running[at] = cap_w[at], running[at]
        self._silent, self._last_w = standing.silent, level_w

    def checked_too_early(self, standing: Standing) -> Mask | bool:
        """Its agent checks a throttle after the rated time, and its type is known to be slower."""
        if not self._inventory.lags_s:
            return False
        check_s, lag_s = self._ratings.throttle_check_s, self._inventory.throttle_lag_s
        told_s = (1 + np.ceil(lag_s / check_s)) * check_s + self._timing.relay_s
        return (lag_s > 0) & (standing.heard < self.at + told_s)

    def failing(self, standing: Standing, low_w: Floats, draw_w: Floats) -> Mask:
        """Its cap has failed, and not been seen to work since. A pause or a raise only hides it."""
        over = standing.flagged(leases.OVER_CAP | leases.STUCK)
        self._failed_at[over] = standing.now
        if not len(at := np.flatnonzero((self._failed_at > standing.now - FAILURE_S) & ~over)):
            return over
        cap_w, running = standing.cap_w[at], standing.running[at]
        tried = (cap_w == self._cap_w[at]) & (running == self._running[at])
        # A cap at about what the job wants looks the same whether it works or not.
        tried &= np.maximum(cap_w, self._inventory.knee_w[at]) * (1 + 2 * self._misread) < low_w[at]
        tried &= (
            running
            & ~standing.flagged(leases.DIPPING)[at]
            & (standing.heard[at] > self.at[at] + self._tried_s)
        )
        # An agent that has restarted reports no failure, whatever its meter shows.
        tried &= draw_w[at] <= cap_w * (1 + self._misread)
        # Close under what the job wants, noise alone can give one such reading, so it takes two.
        again = standing.heard[at] > self._failed_at[at] + self._timing.renew_s / 2
        tried &= again | (draw_w[at] < low_w[at] * (1 - 2 * self._misread))
        # Once no limit holds it, the floors' cover for failed caps stands for it again.
        tried |= cap_w >= self._inventory.peak_w[at]
        self._failed_at[at[tried]] = LONG_AGO
        over[at[~tried]] = True
        return over

    def over_cap(self, standing: Standing, draw_w: Floats) -> Mask:
        """Its cap is failing just now. Most that failed once were only ignored, and have taken."""
        over = standing.flagged(leases.OVER_CAP | leases.STUCK)
        cap_w = np.maximum(standing.cap_w, self._inventory.knee_w)
        return over | (draw_w > cap_w * (1 + self._misread))

    def note_readings(self, standing: Standing, draw_w: Floats, draws: Draws) -> None:
        was_unmoved = self.unmoved
        still = (draw_w == self._reading_w) & standing.running & bool(self._ratings.meter_noise)
        self._moved_at[np.flatnonzero(~still)], self._reading_w = standing.now, draw_w
        least_w = np.minimum(draws.low_w, standing.cap_w) * (1 - self._misread)
        still &= standing.cap_w >= draws.knee_w
        self.unmoved = self.frozen = low = (draw_w < least_w) & still & ~draws.still
        if low.any():
            frozen_at = self._moved_at + FROZEN_S + self._ratings.meter_lag_s
            self.frozen = low & (standing.heard > frozen_at)
            # An answer to an order or a task repeats the last reading, without asking the meter.
            read_again = (standing.heard > self._moved_at) & ~standing.flagged(leases.UNASKED)
            self.unmoved = (low & (read_again | was_unmoved)) | self.frozen

    def likely_cap_w(self, standing: Standing, draws: Draws) -> Floats:
        """The hardware's cap, if none has failed. One that is silent caps itself in the end."""
        cap_w = np.maximum(standing.cap_w, draws.knee_w)
        moving = self.capped_at > standing.now - self._ratings.cap_settle_s
        at = np.flatnonzero(moving | standing.silent)
        cap_w[at] = self._likely_caps_w(standing, draws, at)
        return cap_w

    def _likely_caps_w(self, standing: Standing, draws: Draws, servers: Ints) -> Floats:
        cap_w, now = np.maximum(standing.cap_w[servers], draws.knee_w[servers]), standing.now
        if (moving := self.capped_at[servers] > now - self._ratings.cap_settle_s).any():
            cap_w[moving] = self.falling_cap_w(servers[moving], now)
        if (silent := standing.silent[servers]).any():
            quiet, from_w = servers[silent], cap_w[silent]
            left = cap_left(self._ratings, now - standing.likely_lapse_at(quiet, self._timing))
            to_w = np.minimum(from_w, safe_caps_w(self._inventory, draws)[quiet])
            cap_w[silent] = to_w + (self._start_w(quiet, from_w, to_w, draws) - to_w) * left
        return cap_w

    def date_orders(self, before_at: Floats, obeyed_at: Floats, draws: Draws) -> None:
        """Count a new change from when it was obeyed. `before_at` is `at` as the last look left it.

        `was_w` is the level when the change was heard of. That is also the level when it began
        only if the change before it was over by then.
        """
        if len(new := np.flatnonzero(self.at != before_at)):
            steady_at = self.steady_at(before_at, draws, new)
            self.head_start_s[new] = (self.at[new] - np.maximum(obeyed_at[new], steady_at)).clip(0)

    def steady_at(self, changed_at: Floats, draws: Draws, servers: Ints) -> Floats:
        """When a change that these servers made at those times has run its course."""
        settle_s = max(self._ratings.cap_settle_s, self._ratings.pause_settle_s)
        return changed_at[servers] + settle_s + draws.lag_s[servers]

    def verified(self, standing: Standing, draws: Draws) -> Mask:
        """The servers whose meters have been read since their last change settled."""
        ratings, shown_s = self._ratings, self._ratings.meter_lag_s + 1e-3
        longest_s = ratings.pause_settle_s + float(draws.lag_s.max(initial=0))
        longest_s = max(longest_s + SLOPE_S, ratings.cap_settle_s) + shown_s + 1e-3
        verified: Mask = standing.heard > self.at + longest_s
        if not len(at := np.flatnonzero(~verified)):
            return verified
        throttled_at = np.maximum(self.at[at], self.rose_at[at] + SLOPE_S) + ratings.pause_settle_s
        # A job that starts or resumes is the first to show what an earlier cap does.
        capped_at = np.where(self._by_run[at], self.at[at], self.capped_at[at])
        capped_at = np.where(draws.still[at], LONG_AGO, capped_at + ratings.cap_settle_s)
        settled_at = np.maximum(throttled_at + draws.lag_s[at], capped_at)
        verified[at] = standing.heard[at] > settled_at + shown_s
        return verified

    def unsampled(self, steady: Mask, heard: Floats) -> Ints:
        """Those of these servers that have a new reading."""
        fresh = np.flatnonzero(steady & (heard > self._sampled_at + self._timing.renew_s / 2))
        self._sampled_at[fresh] = heard[fresh]
        return fresh

    def prove_caps(self, servers: Ints, draw_w: Floats, low_w: Floats, period_s: Floats) -> None:
        """A reading proves a cap only if the job would not have given it with no cap.

        A draw under the cap shows only that the job wants no more at the moment. So does a draw at
        the cap, if that is also `low_w`, the bottom of the job's swing. Such a cap is proved only
        once it has stood for the swing's whole `period_s`. No reading under a throttle proves one.
        """
        cap_w = self._cap_w[servers]
        pinned = np.abs(draw_w - cap_w) <= cap_w * self._misread
        outlasted = self._sampled_at[servers] > np.maximum(self.at[servers], self._since) + period_s
        pinned &= outlasted | (np.abs(low_w - cap_w) > 2 * cap_w * self._misread)
        pinned &= cap_w >= self._inventory.knee_w[servers]
        self.proved_cap_w[servers[pinned]] = cap_w[pinned]

    def learn_errors(self, servers: Ints, seen_w: Floats, capless: Mask) -> None:
        """`seen_w`: how far each of these is from its level."""
        samples = np.minimum(self._error_samples[servers] + 1, ERROR_SAMPLES)
        # The next reading replaces one that may be from before a stop, and is not averaged with it.
        self._error_samples[servers] = samples * self._shows_what_lasts(servers)
        self.error_w[servers] += (seen_w - self.error_w[servers]) / samples
        # Its level is unknown until its cap is seen to work, so there is no error to learn.
        if capless.any():
            self.error_w[capless] = self._error_samples[capless] = 0

    def _shows_what_lasts(self, servers: Ints | slice) -> Mask:
        """False if its job has only just stopped, so that a slow meter's last reading may show it.

        Such a reading counts against a limit at once. But it is no evidence yet of a draw that
        will last until a deadline, so it raises no floor.
        """
        shown_s = self._ratings.pause_settle_s + self._ratings.meter_lag_s + SLOW_METER_S
        stopped = ~self._running[servers] & ~self.trimmed[servers]
        return ~stopped | (self._sampled_at[servers] > self.at[servers] + shown_s)

    @property
    def at_rest(self) -> Mask:
        """It runs nothing, so no order will change its error."""
        return ~self._running & self._shows_what_lasts(slice(None))

    def errors_w(self, standing: Standing, stray: Mask) -> tuple[Floats, Floats]:
        """By scope: what meters show beyond the levels, and the part of it on stopped servers.

        Jobs that draw less than usual can take it back at any time, so a shortfall counts as none.
        """
        by_scope, error_w = self._inventory.by_scope, self.error_w * standing.responsive
        all_w = by_scope(error_w)
        if stray.any():  # Unknown load may be at its cap at any time, so it lends nothing.
            all_w = all_w - np.minimum(by_scope(error_w * stray), 0)
        all_w = np.maximum(all_w, 0)
        all_w[WHOLE_SITE] = all_w[: self._inventory.halls].sum()
        return all_w, by_scope(error_w * self.at_rest)

    def likely_w(self, standing: Standing, draws: Draws, servers: Ints) -> Floats:
        """Readings are a second old, so these servers, which are changing, go by the model."""
        its, ratings, running = draws[servers], self._ratings, standing.running[servers]
        cap_w, order_w = (
            self._likely_caps_w(standing, draws, servers),
            self.sloping_w(servers, standing.now),
        )
        order_w = np.where(standing.heard[servers] > LONG_AGO, order_w, standing.cap_w[servers])
        likely_w = np.where(running | its.blind, its.bitten_w(order_w, cap_w, running), its.rest_w)
        likely_w = np.where(order_w < its.knee_w, likely_w, its.under_w(cap_w, cap_w, running))
        longest_s = max(ratings.cap_settle_s, ratings.pause_settle_s)
        quick = self._by_run[servers] | (self.bitten_w[servers] < self.was_w[servers] - 1)
        moving = quick & (self.at[servers] > standing.now - longest_s)
        if not len(at := servers[moving]):
            return likely_w
        elapsed_s, to_w, was_w = standing.now - self.at[at], likely_w[moving], self.was_w[at]
        # One that was first seen above its level is falling by a cap, unless it is throttled.
        capped = standing.running[at] & (was_w > to_w) & (self.bitten_w[at] >= was_w - 1)
        left = np.where(capped, cap_left(ratings, elapsed_s), throttle_left(ratings, elapsed_s))
        # The level that it left is a bound, which a job that wants less than declared is under.
        was_w = np.where(draws.still[at], was_w, np.minimum(was_w, draws.high_w[at]))
        likely_w[moving] += (was_w - to_w) * left
        return likely_w

    def sloping_w(self, servers: Ints, at: float) -> Floats:
        """Each one's order, or how far its throttle has got toward that along a slope."""
        order_w = self._cap_w[servers]
        left = excess(1 - (at - self.rose_at[servers]) / SLOPE_S).clip(max=1)
        return (order_w - excess(order_w - self.sloped_from_w[servers]) * left).astype(np.float32)

    @property
    def awaits_starts(self) -> bool:
        """Whether some job has been launched or resumed that no reading has shown yet."""
        return bool(self._started_at.max(initial=LONG_AGO) > LONG_AGO)

    def light(self, standing: Standing, draws: Draws, metered: Mask, likely_w: Floats) -> Ints:
        """The changing servers whose jobs want more or less than usual, so their readings stand.

        A job that is reading its input draws the same whatever its cap does.
        """
        ratings, inventory = self._ratings, self._inventory
        shown_at = standing.heard - ratings.meter_lag_s
        shown = standing.running & (shown_at > self._started_at + ratings.pause_settle_s)
        at = np.flatnonzero(shown & ~metered & standing.responsive & ~draws.blind & ~draws.still)
        at = at[
            (standing.cap_w[at] >= draws.knee_w[at]) & (shown_at[at] > self.rose_at[at] + SLOPE_S)
        ]
        started_at = self._started_at[at]
        self._started_at[np.flatnonzero(shown & (self._started_at > LONG_AGO))] = LONG_AGO
        if not len(at):
            return at
        draw_w = self._reading_w[at]
        cap_w = self.falling_cap_w(at, shown_at[at])
        cap_w = np.where(shown_at[at] > self.capped_at[at], cap_w, inventory.min_cap_w[at])
        under_w = np.minimum(np.minimum(cap_w, draws.low_w[at]), likely_w[at])
        light = draw_w < under_w * (1 - 2 * self._misread)
        # Until this first reading, it was taken to draw at least its lowest cap.
        first = light & (started_at > LONG_AGO)
        new = at[first]
        over_w = np.minimum(likely_w[new], inventory.min_cap_w[new]) - self._reading_w[new]
        for_s = standing.now - started_at[first] - ratings.pause_settle_s / 2
        for_s = np.minimum(for_s, self._tried_s)
        np.add.at(self._overcount_j, inventory.scopes.section[new], over_w.clip(0) * for_s)
        # The model has only the middle of a swing, and a slow one stays at either end for long.
        margin_w, free_w = 2 * self._misread * draw_w, np.minimum(cap_w, likely_w[at])
        trough = (np.abs(draw_w - draws.low_w[at]) < margin_w) & (draw_w + 2 * margin_w < free_w)
        crest = np.abs(draw_w - draws.high_w[at]) < margin_w
        crest &= draw_w > likely_w[at] * (1 + 4 * self._misread)
        crest &= draw_w < standing.cap_w[at] + margin_w
        return at[light | trough | crest]

    def late_rises_w(self, standing: Standing, draws: Draws, among: Mask) -> float:
        """What is still to come of the raised caps that are seen to rise more slowly than rated."""
        ratings, cap_w = self._ratings, self._cap_w
        young = self.capped_at > standing.now - ratings.cap_settle_s - ratings.cap_check_s
        at = np.flatnonzero(
            young & (self.from_w < cap_w) & (cap_w >= draws.knee_w) & among & standing.running
        )
        draw_w = self._reading_w[at]
        due_w = self.falling_cap_w(at, standing.heard[at] - ratings.meter_lag_s)
        due_w = np.minimum(due_w, draws.low_w[at])
        late = draw_w > self.from_w[at] * (1 + self._misread)
        late &= draw_w < due_w * (1 - self._misread - ratings.meter_noise)
        return float((np.minimum(cap_w, draws.high_w)[at] - draw_w)[late].sum())

    def take_overcount_j(self) -> Floats:
        """By section: energy in earlier snapshots that later news shows was not drawn."""
        overcount_j, self._overcount_j = self._overcount_j, np.zeros_like(self._overcount_j)
        return overcount_j

    def _note_levels(
        self, standing: Standing, draws: Draws, at: Ints, ran: Mask, level_w: Floats, draw_w: Floats
    ) -> None:
        running, heard, first = standing.running[at], standing.heard[at], self._cap_w[at] == 0
        was_w, bitten_w = self._levels_before_w(standing, draws, at, ran, draw_w)
        order_w, knee_w = standing.cap_w[at], draws.knee_w[at]
        falling = draw_w > FAR_ABOVE * np.where(running & (order_w >= knee_w), order_w, level_w)
        # Load of no known job may be at the bottom of a swing, with its new cap yet to bite.
        unknown = running & (standing.phase[at] == Phase.EMPTY.value)
        seen_w = np.maximum(draw_w, draws.high_w[at] * unknown)
        was_w = np.where(first, np.where(falling, seen_w, level_w), was_w)
        unbitten_w = draws[at].under_w(order_w, np.maximum(seen_w, knee_w), running)
        self.bitten_w[at] = np.minimum(np.where(first, unbitten_w, bitten_w), was_w)
        slopes = ~first & (self._cap_w[at] < knee_w) & (order_w > self._cap_w[at])
        self.sloped_from_w[at] = np.where(slopes, self._cap_w[at], order_w)
        self.rose_at[at[slopes]] = heard[slopes]
        # A reading stands through a trim only if it stood before it.
        stood = self.trimmed[at] | (heard > self.at[at] + self._ratings.cap_check_s)
        stood &= running == ran[at]  # A stop that is counted on for nothing may yet give all.
        self.trimmed[at] = trimmed = stood & (np.abs(level_w - was_w) < TRIM * level_w)
        self.was_w[at], self.at[at] = was_w, np.where(first & ~falling, LONG_AGO, heard)
        self.capped_at[at[first]] = self.at[at[first]]
        # A further cap starts from where that order has got to, and not from where it leads.
        seen_w = np.where(order_w < knee_w, np.maximum(draws.high_w[at], knee_w), seen_w)
        self.from_w[at] = np.where(first & falling, seen_w, self.from_w[at])
        self._by_run[at] = first | (running != ran[at])
        started = running & ~ran[at] & ~first
        self._started_at[at[started]] = heard[started]
        self._note_ended(standing, at, level_w)
        self.error_w[at[~trimmed]] = self._error_samples[at[~trimmed]] = 0
        self._error_samples[at] //= 2

    def _levels_before_w(
        self, standing: Standing, draws: Draws, at: Ints, ran: Mask, draw_w: Floats
    ) -> tuple[Floats, Floats]:
        """`was_w` and `bitten_w`.

        A change can come before the last one has run its course. This sets the cap's anew.
        """
        its, heard, order_w = draws[at], standing.heard[at], standing.cap_w[at]
        to_w, had_w = np.maximum(order_w, its.knee_w), np.maximum(self._cap_w[at], its.knee_w)
        from_w = np.where(self._cap_w[at] > 0, self.falling_cap_w(at, heard), to_w)
        # It may have taken a raise that it never reported, and be falling from that.
        unreported = self._rise_cap_w[at] > to_w + 1
        from_w = np.where(unreported, np.maximum(from_w, self._rise_cap_w[at]), from_w)
        # So may one that was silent, from an earlier leader. Its meter shows that.
        raised = self._silent[at] & (draw_w > from_w * (1 + self._misread))
        from_w = np.where(raised, draw_w, from_w)
        # One that was silent has capped itself. Once that bites, its meter shows how far it is.
        # Load of no known job can swing by any amount, so only a reading at the cap shows that.
        known = standing.phase[at] != Phase.EMPTY.value
        unbitten_w = self._reading_w[at] * (1 - self._misread) * known
        bitten = draw_w < np.maximum(unbitten_w, to_w * (1 + self._misread))
        lapsed = self._silent[at] & ran[at] & ~unreported & bitten
        lapsed_w = np.minimum(from_w, np.maximum(draw_w, to_w))
        from_w = np.where(lapsed, lapsed_w, from_w)
        moved = (to_w != had_w) | unreported | (self._cap_w[at] == 0)
        self.from_w[at[moved]] = self._start_w(at, from_w, to_w, draws)[moved]
        self.capped_at[at[moved]] = heard[moved]
        # A job that starts under a cap that is still falling starts above its level.
        ran = ran[at] | (standing.running[at] & (from_w > to_w + 1))
        # A rating is the longest that a cap takes, so a raise that is taken back may be over.
        top_w = np.maximum(from_w, had_w * ((to_w < had_w) & ~lapsed)).astype(np.float32)
        # So does one whose throttle is loosened under such a cap.
        taken_back_w = self._rise_cap_w[at] * (self._rise_cap_w[at] > order_w + 1)
        loosest_w = np.maximum(self._cap_w[at], taken_back_w)
        loosest_w = np.maximum(loosest_w, order_w * (from_w > to_w + 1))
        was_w = its.under_w(loosest_w, top_w, ran)
        # Its meter may be ahead of what has been learned of its job.
        outgrown = ran & (self._reading_w[at] > draws.high_w[at] * (1 + self._misread))
        ahead_w = excess(np.minimum(self._reading_w[at], self._cap_w[at]) * outgrown - was_w)
        was_w = was_w + ahead_w
        # A job that has gone is no longer in `draws`.
        was_w = np.where(draws.still[at], self._last_w[at], was_w)
        unbitten_w = self.unbitten_w(at, was_w, heard, its.lag_s)
        # Only an order that takes it to its floor begins with a dip.
        running, deeper = standing.running[at], order_w < self._cap_w[at]
        bitten_w = np.where(
            deeper, its.bitten_w(order_w, top_w, running), its.under_w(order_w, top_w, running)
        )
        return was_w + unbitten_w, bitten_w + ahead_w * its.share(order_w) * running

    def unbitten_w(self, servers: Ints, level_w: Floats, at: Floats, lag_s: Floats) -> Floats:
        """How far above this level each one's last throttle still leaves it by then."""
        left = throttle_left(self._ratings, at - self.at[servers] - lag_s)
        return excess(self.was_w[servers] - np.maximum(level_w, self.bitten_w[servers])) * left

    def falling_cap_w(self, servers: Ints, at: Floats | float) -> Floats:
        """How far each one's last reported cap has got by then."""
        left = cap_left(self._ratings, at - self.capped_at[servers])
        cap_w = np.maximum(self._cap_w[servers], self._inventory.knee_w[servers])
        return cap_w + (self.from_w[servers] - cap_w) * left

    def _start_w(self, servers: Ints, from_w: Floats, to_w: Floats, draws: Draws) -> Floats:
        """A cap falls in a straight line, from no higher than the most that its job can want."""
        most_w = draws.high_w[servers] + self._inventory.checkpoint_w[servers]
        return np.minimum(from_w, np.maximum(most_w, to_w))

    def _note_ended(self, standing: Standing, at: Ints, level_w: Floats) -> None:
        """An agent finds that its job has ended only when it next looks, half a renewal late."""
        ended = self._running[at] & (standing.phase[at] >= Phase.DONE.value)
        if not ended.any():
            return
        at, level_w = at[ended], level_w[ended]
        late_s = standing.now - standing.heard[at] + self._timing.renew_s / 2
        np.add.at(
            self._overcount_j,
            self._inventory.scopes.section[at],
            (self.was_w[at] - level_w) * late_s,
        )
