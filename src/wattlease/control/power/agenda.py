"""The one agenda that meets every commitment: when each begins, what it parks, and when.

Admission, offers, job starts, the at-risk alarm and parking itself all read it. It is made afresh
from the present state, so a new leader arrives at the same one.
"""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator
from functools import cached_property, partial
from typing import NamedTuple

from wattlease.control.arrays import LONG_AGO, NEVER
from wattlease.control.limits import Limit, lead_s, quick_s
from wattlease.control.power.bands import Band
from wattlease.control.power.depths import Depths
from wattlease.control.power.floor_cache import FloorCache, harmless_w
from wattlease.control.power.footprints import Footprint, Footprints, HeldTime
from wattlease.control.power.load import ENDING_S, SLIP_S
from wattlease.control.power.slots import (
    NEAR_S,
    PARK_FINISH_S,
    PARK_HORIZON_S,
    SPARE_S,
    Interval,
    Need,
    Slot,
    SlotFinder,
    merged,
)
from wattlease.control.power.standby import NO_RESERVES, Claim, Headroom, Standby, rooms
from wattlease.model.api import LOAN_LEAD_S, LOAN_SLACK_S
from wattlease.model.timing import LeaseTime

WAIT_SLACK = 0.003
MOST_END_TIMES = 6
"""For each scope. Further commitments count on no more jobs ending than the last of these."""


class Asked(NamedTuple):
    """A target that has yet to be promised, so that it has only the time left to be reached."""

    limit: Limit
    need: Need | None
    pauses: Callable[[], bool]
    """Whether it may take the pausing of jobs that could be parked."""


class Agenda:
    def __init__(
        self,
        floor_cache: FloorCache,
        limits: Iterable[Limit],
        acting: Collection[str],
        busy_s: float,
        standby: Standby = NO_RESERVES,
        footprints: Footprints | None = None,
    ) -> None:
        """`busy_s` is how long jobs that are moving or being restored will keep the storage."""
        self.floor_cache = floor_cache
        self.limits = sorted(limits, key=lambda limit: limit.due)
        self.now = floor_cache.snapshot.now
        self.standby = standby
        self.footprints = footprints or Footprints(Depths(floor_cache))
        self._acting = acting
        self._busy_s = busy_s
        site = floor_cache.snapshot.inventory.site
        self._site, self._scopes = site, floor_cache.snapshot.inventory.scopes
        self.lead_s = lead_s(site.timing, site.ratings)
        self._delay: Limit | None = None
        self._asked: Asked | None = None
        self._near_until: dict[int, LeaseTime] = {}
        self._paused: dict[int, list[Interval]] = {}
        """By scope: when commitments may keep its jobs paused, so that they cannot checkpoint."""
        self._pausers: dict[int, list[tuple[Limit, float]]] = {}

    def under(self, floor_cache: FloorCache, restoring_gb: float = 0.0) -> "Agenda":
        busy_s = self._busy_s + restoring_gb / self._site.storage_gb_per_s
        return Agenda(floor_cache, self.limits, self._acting, busy_s, self.standby)

    def of(self, limits: Iterable[Limit]) -> "Agenda":
        return self._with(limits, self._acting, self.standby)

    def standing(self, standby: Standby) -> "Agenda":
        return self._with(self.limits, self._acting, standby)

    def acting_for(self, name: str) -> "Agenda":
        """As if jobs were already leaving their servers for this event."""
        return self._with(self.limits, {*self._acting, name}, self.standby)

    def _with(self, limits: Iterable[Limit], acting: Collection[str], standby: Standby) -> "Agenda":
        return Agenda(self.floor_cache, limits, acting, self._busy_s, standby, self.footprints)

    def claiming(self, claim: Claim) -> "Agenda":
        if isinstance(claim, Band):
            return self.standing(self.standby._replace(bands=(*self.standby.bands, claim)))
        return self.standing(self.standby._replace(claims=(*self.standby.claims, claim)))

    @property
    def has_promises(self) -> bool:
        return bool(self.limits or self.standby.every_claim)

    @cached_property
    def rooms(self) -> list[Headroom]:
        """One for each reserve, in the order of the claims."""
        return self.rooms_until(NEVER)

    def rooms_until(self, until: LeaseTime) -> list[Headroom]:
        if not self.standby.claims:
            return []
        slots = reversed(self.slots_by_due)
        parking = {x.need.limit.id: x.ready_by - PARK_HORIZON_S for x in slots}
        parking |= dict.fromkeys(self._acting, self.now)
        floors = (x.under_load(self.floor_cache, self.standby.load_w) for x in self._band_layers)
        others = self.footprints.of([*self.limits, *floors], parking)
        others += map(self.footprints.rest_of, self.standby.returning)
        return rooms(self.standby, self.footprints, others, until)

    @cached_property
    def holds(self) -> list[Footprint]:
        """The footprints of caps and pauses. A job that is parked passes the gate to come back."""
        snapshot, limits = self.floor_cache.snapshot, (band.limit for band in self.standby.bands)
        bands = (x for x in limits if x.lowest_w < harmless_w(snapshot, x.scope))
        return self.footprints.of([*self.limits, *bands, *filter(None, [self._delay])], {})

    @cached_property
    def _band_layers(self) -> list[Band]:
        return [layer for band in self.standby.bands for layer in band.layers(self.floor_cache)]

    @cached_property
    def band_rooms(self) -> list[Headroom]:
        """One for each standing limit: by how much its floor is within reach."""
        return [band.room(self.floor_cache) for band in self.standby.bands]

    def delayed_by(self, limit: Limit) -> "Agenda":
        """As if one more event held jobs back, so that their time limits ended them later."""
        delayed = self.of(self.limits)
        delayed._delay = limit
        return delayed

    def asking(self, asked: Asked) -> "Agenda":
        proposed = self.of([*self.limits, asked.limit])
        proposed._asked = asked
        return proposed

    def is_asked(self, limit: Limit) -> bool:
        return self._asked is not None and limit is self._asked.limit

    def is_near(self, limit: Limit) -> bool:
        soon = limit.due < self.now + NEAR_S  # That much is known without a floor.
        return soon or limit.id in self._acting or limit.due < self.near_until(limit.scope)

    def needs_hold(self, limit: Limit) -> bool:
        """Whether another scheduler's starts must be asked for, for this commitment's sake.

        One that is far off needs no hold if it could bear any job on every server. But a job that
        Slurm began unseen would be capped with no loan.
        """
        if "slurm" in self._site.sections or self.is_near(limit):
            return True
        return self.floor_cache.floor(limit.scope, False, crowded=True).power_w > limit.target_w

    def near_until(self, scope: int) -> LeaseTime:
        """What is due before this counts on the present state, and keeps servers that are off so.

        Jobs that are parked for one window therefore serve those that follow it closely.
        """
        if scope not in self._near_until:
            until = self.now + NEAR_S
            for limit in self.limits:
                if limit.due >= until:
                    break
                if limit.scope == scope and self._needs_servers_off(limit):
                    until = max(until, limit.end + NEAR_S)
            self._near_until[scope] = until
        return self._near_until[scope]

    def _needs_servers_off(self, limit: Limit) -> bool:
        return self.floor_cache.floor(limit.scope, False).power_w > limit.target_w

    def waits_until(self, limit: Limit) -> LeaseTime:
        """Shedding is left until its start, or near it, if there are then failovers to spare."""
        timing = self._site.timing
        caps_s = quick_s(timing, self.floor_cache.snapshot.ratings)
        if (until := min(limit.start, limit.due - caps_s - 3 * timing.failover_s)) <= self.now:
            return LONG_AGO
        floor = self.floor_cache.floor(limit.scope, True, caps_s, gentle=bool(self.needs))
        if floor.power_w > limit.lowest_w - WAIT_SLACK * limit.baseline_w:
            return LONG_AGO
        return until

    @cached_property
    def needs(self) -> list[Need]:
        floors_w: dict[tuple[int, bool], float] = {}
        counted: defaultdict[tuple[int, bool], set[int]] = defaultdict(lambda: {0})
        needs: list[Need] = []
        for limit in self.limits:
            if self._asked and limit is self._asked.limit:
                needs += filter(None, [self._asked.need])
                continue
            key = limit.scope, self.is_near(limit)
            if key not in floors_w:
                floors_w[key] = self.floor_cache.floor(*key).power_w
            if floors_w[key] > limit.target_w:
                last_end = self.last_end(limit)
                ends = self.floor_cache.ends_before(*key, last_end)
                if ends == self.floor_cache.ends_before(*key, limit.due):
                    last_end = NEVER
                if len(counted[key]) <= MOST_END_TIMES:
                    counted[key].add(ends)
                ends = max(each for each in counted[key] if each <= ends)
                floor = self.floor_cache.floor_after(*key, ends)
                if floor.power_w > limit.target_w:
                    count = floor.parking.needed(limit.target_w)
                    needs.append(Need(limit, floor, count, last_end=last_end))
        return needs

    @cached_property
    def slots(self) -> list[Slot]:
        """In the order in which they get the storage."""
        return sorted(self.slots_by_due, key=lambda slot: slot.since)

    @cached_property
    def slots_by_due(self) -> list[Slot]:
        finder = SlotFinder(self.now + self._busy_s)
        return [self._place(finder, need) for need in reversed(self.needs)][::-1]

    @cached_property
    def near(self) -> list[Limit]:
        return [limit for limit in self.limits if self.is_near(limit)]

    @cached_property
    def kept_down(self) -> set[int]:
        """The scopes in which servers that are off must stay off."""
        return {limit.scope for limit in self.near if self._needs_servers_off(limit)}

    @cached_property
    def spare_gb(self) -> float:
        """What moves and restores may still put through the storage before parking needs it."""
        since = min(
            (x.since for x in self.slots if x.need.count and x.until > self.now), default=NEVER
        )
        spare_s = since - SPARE_S - self._busy_s - self.now
        return spare_s * self._site.storage_gb_per_s

    def eroded_by(self, draft: Limit, need: Need | None, after_s: float) -> Limit | None:
        """What the gate would say, `after_s` from now, to one more commitment that pauses jobs.

        An offer tries many targets, so only the slots near it are laid out again: there can be a
        year of them.
        """
        slots, changed_from = self.slots_by_due, self._parked_by(draft)
        affected, beyond = (
            bisect_left(
                slots, draft.end + horizons * PARK_HORIZON_S, key=lambda x: x.need.limit.due
            )
            for horizons in (1, 2)
        )
        early = (n for n in range(affected, len(slots)) if slots[n].since < draft.end)
        affected = max(early, default=affected - 1) + 1
        finder = SlotFinder(self.now + self._busy_s, slots[affected:beyond])
        for index in range(affected - 1, -2, -1):
            old = slots[index] if index >= 0 else None
            if need and (old is None or old.need.limit.due <= draft.due):
                own, need = self._place(finder, need), None
                if own.worse_than(None, after_s):
                    return draft
                changed_from = own.since
            if old is None or self._parked_by(old.need.limit) <= changed_from:
                return None
            new = self._place(finder, old.need, draft)
            if new.worse_than(old, after_s):
                return old.need.limit
            if new.since != old.since:
                changed_from = min(changed_from, new.since, old.since)
        return None

    def last_ends(self) -> Iterator[tuple[Limit, LeaseTime]]:
        """Each `last_end` for a job of any size, which smoothing or a rating may hold back."""
        lasts = self._site.smooth or self.floor_cache.snapshot.inventory.rated
        return ((x, self.now if lasts else self.last_end(x)) for x in self.limits)

    def last_end(self, limit: Limit) -> LeaseTime:
        """The time limit that still ends a job before shedding must begin for this commitment.

        A time limit may stand still in any footprint. That is so even under a limit that is above
        the load: more jobs may start, and each is capped at what is thought to be its peak. Another
        scheduler's jobs may also keep all that they were lent in advance for each hold.
        """
        inventory, begin = self.floor_cache.snapshot.inventory, limit.due - self.lead_s
        ending_s = ENDING_S + self._site.power_off_s * inventory.may_sleep
        lent_s = self._held_time.held_s(begin)
        if inventory.polls_s:
            earlier = bisect_right(self._hold_dues, limit.due) - limit.lowers
            lent_s += earlier * (LOAN_LEAD_S + LOAN_SLACK_S)
        return begin - ending_s - lent_s

    def can_wait_for(self, hall: int, ends_at: LeaseTime, delay_s: float) -> bool:
        """Whether a job whose time limit ends it then may be held up for so long."""
        return not any(
            ends_at < last_end <= ends_at + delay_s and self._scopes.touches(limit.scope, hall)
            for limit, last_end in self._counting_on_ends
        )

    @cached_property
    def _counting_on_ends(self) -> list[tuple[Limit, LeaseTime]]:
        floor = self.floor_cache.floor
        deep = (x for x in self.limits if floor(x.scope, self.is_near(x)).power_w > x.target_w)
        return [(limit, self.last_end(limit)) for limit in deep]

    @cached_property
    def _held_time(self) -> HeldTime:
        """Nor does a time limit run down while its job waits for the ramp."""
        backlog_s, return_s = self.floor_cache.ramp_times_s[0], self.footprints.return_s
        holds = [(self.now, self.now + backlog_s - SLIP_S)]
        holds += ((x.since, x.until) for x in self.holds)
        holds += ((since, until + return_s) for since, until in self._standstills)
        return HeldTime(holds, self.now)

    @cached_property
    def _hold_dues(self) -> list[LeaseTime]:
        return sorted([*(x.limit.due for x in self.holds), *(x for x, _ in self._standstills)])

    @cached_property
    def _standstills(self) -> list[Interval]:
        """When any job may be paused for a firing, or there may be no leader by plan."""
        last_due = self.limits[-1].due if self.limits else self.now
        firings = (x for claim in self.standby.claims for x in claim.longest_firings(last_due))
        return merged([*firings, *self.footprints.maintenance])

    def _parked_by(self, limit: Limit) -> LeaseTime:
        return limit.due - self.lead_s - PARK_FINISH_S

    def _place(self, finder: SlotFinder, need: Need, draft: Limit | None = None) -> Slot:
        scope = need.limit.scope
        if scope not in self._paused and need.count:
            windows = ((self._parked_by(x), x.end) for x, _ in self._pausing(scope))
            self._paused[scope] = merged([*windows, *self._standstills])
        drafts = [draft] if draft and self._scopes.share_a_hall(draft.scope, scope) else []
        more = [(self._parked_by(x), x.end) for x in drafts]
        by = self._parked_by(need.limit) - self._power_off_s(need)
        slot = finder.place(need, by, self._paused.get(scope, []), more)
        if not (need.count and slot.late_s > 0):
            return slot
        pausing = [*self._pausing(scope), *((x, max(self._by_pauses_w(x), 1.0)) for x in drafts)]
        return slot._replace(paused_j=self._paused_j(slot, pausing))

    def _paused_j(self, slot: Slot, pausing: list[tuple[Limit, float]]) -> float:
        """A slot that is late may still be kept, so every longer or deeper pause harms it more."""
        own, since = slot.need.limit, max(self.now, slot.ready_by - slot.need.horizon_s)
        spans = [(x.due - self.lead_s, x.end, w) for x, w in pausing if x.title != own.title]
        for claim in self.standby.claims:
            spans += ((*span, claim.drop_w) for span in claim.longest_firings(own.due))
        until = own.due - self.lead_s
        return sum(w * max(min(end, until) - max(begin, since), 0.0) for begin, end, w in spans)

    def _pausing(self, scope: int) -> list[tuple[Limit, float]]:
        """The limits that may pause its jobs that could be parked, and what each needs of those."""
        if scope not in self._pausers:
            meets = partial(self._scopes.share_a_hall, scope)
            needs_w = [(x, self._by_pauses_w(x)) for x in self.limits if meets(x.scope)]
            bands = (band for band in self._band_layers if meets(band.scope))
            needs_w += ((band.limit, band.by_pauses_w(self.floor_cache)) for band in bands)
            self._pausers[scope] = [(limit, w) for limit, w in needs_w if w > 0 and limit.lowers]
        return self._pausers[scope]

    def _power_off_s(self, need: Need) -> float:
        """Once a commitment's last server is on its way down, that time is being spent."""
        asked = need.horizon_s < PARK_HORIZON_S
        under_way = need.limit.id in self._acting and not need.count and not asked
        return 0.0 if under_way else self._site.power_off_s

    def _by_pauses_w(self, limit: Limit) -> float:
        """What it lacks while every job that could be parked is still running."""
        asked = self._asked if self.is_asked(limit) else None
        if asked and not asked.pauses():
            return 0.0
        floor = self.floor_cache.floor(limit.scope, self.is_near(limit), gentle=True)
        return max(floor.power_w - limit.lowest_w, 1.0 if asked else 0.0)
