"""How long caps are seen to take. Where that is plainly over their rating, it replaces it."""

from collections import defaultdict, deque

import numpy as np
from msgspec.structs import replace

from wattlease.control.arrays import LONG_AGO, Floats, Ints, Mask
from wattlease.control.decisions import Decisions
from wattlease.control.frozen import alias
from wattlease.control.metering.quick_caps import EARLY, FallReadings, QuickCaps
from wattlease.control.servers.allocations import Allocations
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.ledger.entries import CapsTimed
from wattlease.ledger.speeds import CapSpeed
from wattlease.model.leases import Phase

LEAST_FALL, MOVED = 0.12, 0.04
"""Of the draw. A meter's error would hide the course of a smaller fall, or a smaller move."""
RESTED_S = 15.0
"""A cap's starting point is known only if the change before it came this much earlier."""
SETTLED = 0.2
"""With less of a fall than this still to come, the rest may be fans winding down."""
LEAST_SAMPLES, KEPT_SAMPLES = 6, 64
QUICKER = 0.25
"""Even this quantile must be slow: a cap that was ignored at first looks so too."""
SLOW = 1.25
"""Times the rating. Under that, the samples' own error could explain it."""
ALIKE = 0.75
"""Times the rating. The types whose caps mostly take at least this long are taken to move alike."""
MID_FALL = 0.3, 0.82
"""Times the rating. A reading from this stretch shows whether a cap falls gradually."""
NEWS = 0.05
"""A slow finding is replaced by one that differs by this share."""


class CapSpeeds:
    """Its findings reach the next view in `rated_inventory`."""

    def __init__(self, allocations: Allocations, decisions: Decisions) -> None:
        self._inventory = inventory = allocations.inventory
        self._ledger, self._decisions = allocations.ledger, decisions
        self._rated_s = inventory.site.ratings.cap_settle_s
        self._names = [kind.name for kind in inventory.site.server_types]
        self._changed_at = np.full(inventory.count, LONG_AGO)
        self._heeded = np.zeros(inventory.count, bool)
        """It was answering, and its job running, at the last look. A resume is no fall."""
        self._due = np.zeros(inventory.count, bool)
        """Its cap was lowered from a known point, and that fall has not been sampled."""
        self._noted, self._noted_early = np.zeros((2, inventory.count), bool)
        """A reading has been noted from the middle of that fall, and one from its beginning."""
        self._falls = np.zeros((3, inventory.count))
        """When it began, from where, and to where."""
        self._free_w = np.zeros(inventory.count, np.float32)
        """Its last reading before a probe capped it."""
        self._samples_s: defaultdict[int, deque[float]] = defaultdict(
            lambda: deque(maxlen=KEPT_SAMPLES)
        )
        self._courses: defaultdict[int, deque[bool]] = defaultdict(
            lambda: deque(maxlen=KEPT_SAMPLES)
        )
        """By type: whether each fall that was read in its middle was gradual."""
        logged = self._logged()
        self._quick = QuickCaps({kind: speed.quick_share for kind, speed in logged.items()})
        self.rated_inventory = inventory
        """A copy of the inventory with the findings. Each new one makes another copy."""
        self._rated_on: object = None
        self._untimed_in_view = inventory.untimed
        self._settle_s = {kind: speed.settle_s for kind, speed in logged.items()}
        for kind in (kind for kind, speed in logged.items() if speed.gradual):
            self._courses[kind].extend([True] * LEAST_SAMPLES)
        for kind, seen_s in self._settle_s.items():
            # An earlier leader's finding is not overturned by the first few falls of this one's.
            if self._is_slow(seen_s):
                self._samples_s[kind].extend([seen_s] * KEPT_SAMPLES)
        self._rate()

    @property
    def logging(self) -> bool:
        """Whether offers await a finding that is on its way to the log, or to the view."""
        return bool(self._untimed_in_view[np.isin(self._inventory.type, [*self._settle_s])].any())

    def in_doubt(self) -> Mask:
        """By type: it has no finding, or too few samples to be sure that it is slow, or quick."""
        in_doubt = np.ones(len(self._names), bool)
        for kind, seen_s in self._settle_s.items():
            maybe_slow = self._is_slow(seen_s) and len(self._samples_s[kind]) < LEAST_SAMPLES
            maybe_quick = self._quick.is_unsure(kind) and not self._speed(kind).gradual
            in_doubt[kind] &= maybe_slow or maybe_quick
        return in_doubt

    def is_as_rated(self, kind: int) -> bool:
        return bool(self._samples_s[kind]) and not self._is_slow(self._finding_s(kind))

    def conclude(self, kind: int) -> None:
        """A finding stands until one is plainly different, so that the log has few."""
        if not self._samples_s[kind]:
            return
        seen_s, was_s = self._finding_s(kind), self._settle_s.get(kind)
        same = was_s is not None and self._is_slow(seen_s) == self._is_slow(was_s)
        if not same or (was_s and self._is_slow(seen_s) and abs(seen_s / was_s - 1) > NEWS):
            self._settle_s[kind] = seen_s

    def watch(self, snapshot: SiteSnapshot, probed: Mask) -> Mask:
        """Returns the servers whose falls it has just timed, or given up on."""
        self._untimed_in_view = snapshot.inventory.untimed
        self._follow(snapshot, probed)
        due = self._due.copy()
        servers, settle_s = self._sample(snapshot)
        kinds = self._inventory.type[servers]
        for kind in np.unique(kinds).tolist():
            self._samples_s[kind].extend(settle_s[kinds == kind].tolist())
            if len(self._samples_s[kind]) >= LEAST_SAMPLES:
                self.conclude(kind)
        self._log()
        self._rate()
        return due & ~self._due

    def _finding_s(self, kind: int) -> float:
        quick_s, usual_s = np.quantile(self._samples_s[kind], (QUICKER, 0.5)).tolist()
        return float(usual_s if self._is_slow(quick_s) else quick_s)

    def _sample(self, snapshot: SiteSnapshot) -> tuple[Ints, Floats]:
        """By the first reading from past the middle of a rated fall that shows it under way."""
        envelope, site = snapshot.envelope, self._inventory.site
        if not len(at := np.flatnonzero(self._due)):
            return at, np.zeros(0)
        began_at, from_w, cap_w = self._falls[:, at]
        draw_w = envelope.server_table.readings["draw_w"][at]
        elapsed_s = envelope.standing.heard[at] - began_at - site.ratings.meter_lag_s
        stray = snapshot.allocations.unregistered[at]
        was_w = np.minimum(from_w, np.where(stray, self._free_w[at], snapshot.likely.low_w[at]))
        from_w = np.minimum(
            from_w, np.where(stray, was_w + self._inventory.checkpoint_w[at], from_w)
        )
        telling = (cap_w < was_w * (1 - LEAST_FALL)) & (elapsed_s < RESTED_S)
        ripe = telling & (elapsed_s > self._rated_s / 2) & (draw_w < was_w * (1 - MOVED))
        self._due[at] = telling & ~ripe
        left = (draw_w - cap_w) / np.maximum(from_w - cap_w, 1)
        moved = telling & (draw_w < was_w * (1 - MOVED))
        elapsed = elapsed_s / max(self._rated_s, 1e-3)
        self._note_courses(at[moved], elapsed[moved], left[moved])
        self._note_early(at, telling, FallReadings(elapsed, draw_w, was_w, from_w, cap_w))
        left, elapsed_s = left[ripe], elapsed_s[ripe]
        # One that is over already took at least until the reading before, as when a cap is late.
        at_least_s = np.maximum(elapsed_s - site.timing.renew_s, 0)
        return at[ripe], np.where(left > SETTLED, elapsed_s / (1 - left), at_least_s)

    def _note_courses(self, servers: Ints, elapsed: Floats, left: Floats) -> None:
        """`elapsed` is a share of the rated time, and `left` a share of the fall."""
        new = ~self._noted[servers] & (MID_FALL[0] < elapsed) & (elapsed < MID_FALL[1])
        self._noted[servers[new]] = True
        gradual = left > np.maximum(1 - elapsed / ALIKE, SETTLED / 2)
        kinds = self._inventory.type[servers]
        for kind in np.unique(kinds[new]).tolist():
            self._courses[kind].extend(gradual[new & (kinds == kind)].tolist())

    def _note_early(self, servers: Ints, telling: Mask, readings: FallReadings) -> None:
        early = (EARLY[0] < readings.elapsed) & (readings.elapsed < EARLY[1])
        if (new := telling & early & ~self._noted_early[servers]).any():
            self._noted_early[servers[new]] = True
            kinds = self._inventory.type[servers[new]]
            self._quick.note(kinds, FallReadings(*(each[new] for each in readings)))

    def _follow(self, snapshot: SiteSnapshot, probed: Mask) -> None:
        """A fall is timed from its first order, through any trims.

        One that this leader did not see begin, as when a lease lapses, would look too quick.
        """
        envelope = snapshot.envelope
        changes, cap_w, server_table = (
            envelope.changes,
            envelope.standing.cap_w,
            envelope.server_table,
        )
        rest_s = np.where(probed & ~self._due, 0, RESTED_S)
        new = np.flatnonzero(changes.at > np.maximum(self._changed_at, server_table.since) + rest_s)
        self._due[new] = self._heeded[new] & (server_table.cap_w[new] <= cap_w[new] + 1)
        # A raise that a server reports just as its probe begins is no answer to the probe.
        self._due[new] &= cap_w[new] < changes.from_w[new]
        self._due[new] &= changes.capped_at[new] == changes.at[new]
        self._changed_at, self._heeded = changes.at.copy(), snapshot.responsive & snapshot.running
        self._noted[new] = self._noted_early[new] = False
        self._falls[:, new] = changes.at[new], changes.from_w[new], cap_w[new]
        np.copyto(self._free_w, server_table.readings["draw_w"], where=~probed)
        at_work = probed | (snapshot.measured & (snapshot.phase == Phase.RUNNING))
        self._due &= snapshot.controlled & snapshot.running & at_work
        self._due &= (cap_w < self._falls[2] * (1 + MOVED)) & (cap_w >= self._inventory.knee_w)
        self._thin_out(new[self._due[new] & ~probed[new]])

    def _thin_out(self, new: Ints) -> None:
        """Follow no more of a type's falls at once than samples are kept.

        Ignored caps are the last to show. Of thousands, they alone would fill the samples.
        """
        types = self._inventory.type
        self._due[new] = False
        for kind in np.unique(types[new]).tolist():
            its, room = (
                new[types[new] == kind],
                KEPT_SAMPLES - int((types[self._due] == kind).sum()),
            )
            count = max(min(len(its), room), 0)
            self._due[its[np.arange(count) * len(its) // max(count, 1)]] = True

    def _is_slow(self, settle_s: float) -> bool:
        return settle_s > SLOW * self._rated_s

    def _logged(self) -> dict[int, CapSpeed]:
        """By type. Under another rating the readings would have been taken at other moments."""
        return {
            self._inventory.type_index[name]: speed
            for name, speed in self._ledger.state.cap_speeds.items()
            if name in self._inventory.type_index and speed.rated_s == self._rated_s
        }

    def _log(self) -> None:
        speeds = {kind: self._speed(kind) for kind in self._settle_s}
        if speeds != self._logged():
            by_name = {self._names[kind]: speed for kind, speed in speeds.items()}
            self._decisions.decide(self, CapsTimed(by_name))

    def _speed(self, kind: int) -> CapSpeed:
        courses = self._courses[kind]
        gradual = bool(courses) and sum(courses) >= (1 - QUICKER) * len(courses)
        quick_share = None if gradual else self._quick.findings.get(kind)
        return CapSpeed(self._settle_s[kind], self._rated_s, gradual, quick_share)

    def _rate(self) -> None:
        seen_s = max(self._settle_s.values(), default=0.0)
        grounds = seen_s, self._logged()
        if grounds == self._rated_on:
            return
        self._rated_on, rated = grounds, self._inventory.site.ratings
        self.rated_inventory = inventory = alias(self._inventory)
        inventory.ratings = replace(rated, cap_settle_s=seen_s) if self._is_slow(seen_s) else rated
        untimed = np.ones(len(self._names), bool)
        untimed[list(self._logged())] = False
        inventory.untimed = untimed[inventory.type]
        inventory.dip = np.where(inventory.untimed | self._is_slow(seen_s), 1, inventory.rated_dip)
        inventory.timed_share = shares = np.full(len(self._names), np.nan)
        as_rated = not self._is_slow(seen_s)
        for kind, speed in self._logged().items():
            if speed.gradual and (as_rated or speed.settle_s > ALIKE * seen_s):
                shares[kind] = 1.0
            elif speed.quick_share is not None and (as_rated or not speed.quick_share):
                shares[kind] = speed.quick_share
