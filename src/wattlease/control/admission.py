"""The lowest power that a scope can be held to, with the whole fault budget spent.

The floor starts from every job at full draw, since any of them may be by the time shedding begins.
Only a request that is shed at once can count on the present state.
"""

from dataclasses import dataclass

import numpy as np

from wattlease.control.arrays import NEVER, Floats, Mask, fitting, largest_sum
from wattlease.control.inventory import WHOLE_SITE
from wattlease.control.limits import Limit, lead_s, quick_s
from wattlease.control.picture import Picture, cap_course, failure_margin_w, pause_course
from wattlease.model.site import TARGET_SLACK
from wattlease.model.timing import LeaseTime

QUICKEST_REACH_S = 0.1
"""An urgent event may be tried with this little time for its orders: acknowledgements decide."""
OFFER_SLACK = 0.003
PARK_HORIZON_S = 900.0
PARK_FINISH_S = 20.0
"""The time to stop a job and power its servers off, through a failover."""
USABLE_BANDWIDTH = 0.7


def watts(power_w: float) -> str:
    return f"{power_w / 1e6:.4g} MW" if power_w >= 1e6 else f"{power_w / 1e3:.4g} kW"


@dataclass(frozen=True)
class Floor:
    power_w: float
    limited_by: str


class Admission:
    def __init__(self, picture: Picture, commitments: list[Limit], stores_up: int) -> None:
        self._picture = picture
        self._inventory = picture.inventory
        self._site = site = picture.inventory.site
        self._commitments = commitments
        self._lead_s = lead_s(site.timing, site.ratings)
        self._booked_floor_w: dict[tuple[int, float], float] = {}
        # One more store may be lost, and two must be left.
        usable = (stores_up - 1) / len(site.stores) if stores_up > 2 else 0.0
        self.gb_per_s = site.storage_gb_per_s * usable * USABLE_BANDWIDTH

    def floor(self, scope: int, due: LeaseTime, name: str = "") -> Floor:
        """For a request. `name` is a commitment's own id, when it is checked again."""
        left_s = due - self._picture.now
        timing = self._site.timing
        reach_s = float(
            np.clip(left_s - self._site.ratings.pause_settle_s, QUICKEST_REACH_S, timing.reach_s)
        )
        # An urgent event forbids raising from now on, so what is already shed stays shed.
        held_w = self._picture.held(due, scope)[0] if left_s <= self._lead_s else NEVER
        return self._floor(scope, left_s, reach_s, self.parking_s(due, name), held_w)

    def offer(
        self, scope: int, left_s: float, baseline_w: float, name: str = ""
    ) -> tuple[float, str]:
        """The drop that will still be accepted a moment from now, even across a failover."""
        timing, picture = self._site.timing, self._picture
        if fault := picture.unmetered(scope):
            return 0.0, fault
        quickest_s = min(left_s, timing.reach_s + self._site.ratings.pause_settle_s)
        sure_s = max(left_s - timing.failover_s, quickest_s)
        parking_s = self.parking_s(picture.now + left_s + timing.failover_s, name)
        parking_s -= 3 * timing.failover_s
        floor = self._floor(scope, sure_s, timing.reach_s, parking_s)
        swing_w = picture.swing_margin_w(picture.job_swing_w, scope)
        slack_w = OFFER_SLACK * baseline_w + swing_w / 4
        return max(baseline_w - floor.power_w - slack_w, 0.0), floor.limited_by

    def headroom_w(self, limit: Limit, parking_in_s: float = 0.0) -> float:
        """How far a commitment's floor may rise, if parking for it begins after that long."""
        parking_s = self.parking_s(limit.due, limit.id, parking_in_s)
        # Most bookings share a floor, and one each would stall a large site's heartbeats.
        key = scope, parking_s = limit.scope, round(max(parking_s, 0.0), 3)
        if key not in self._booked_floor_w:
            floor = self._floor(scope, self._lead_s, self._site.timing.reach_s, parking_s)
            self._booked_floor_w[key] = floor.power_w
        return limit.target_w - self._booked_floor_w[key]

    def can_wait(self, limit: Limit) -> bool:
        """Whether shedding could be left until its start, or near it, with failovers to spare."""
        timing, picture = self._site.timing, self._picture
        caps_s = quick_s(timing, self._site.ratings)
        if picture.now >= min(limit.start, limit.due - caps_s - 3 * timing.failover_s):
            return False
        floor = self._floor(limit.scope, caps_s, timing.reach_s, 0.0)
        return floor.power_w <= limit.target_w - OFFER_SLACK * limit.baseline_w

    def eroded_by(self, new: Limit) -> Limit | None:
        """An earlier commitment that needs, to park jobs in, the time that `new` would take."""
        both = Admission(self._picture, [*self._commitments, new], 0)
        both.gb_per_s = self.gb_per_s
        for old in self._commitments:
            times_s = (each.parking_s(old.due, old.id) for each in (self, both))
            if next(times_s) > next(times_s) and both.headroom_w(old) < min(
                self.headroom_w(old), 0
            ):
                return old
        return None

    def parking_s(self, due: LeaseTime, name: str = "", wait_s: float = 0.0) -> float:
        """The time for checkpoints before `due`. Paused jobs write none, so it follows others."""
        free_from = max(self._picture.now + wait_s, due - PARK_HORIZON_S)
        for other in self._commitments:
            if other.id != name and other.due - self._lead_s < due - self._lead_s:
                ramp_s = 2 * (other.baseline_w - other.target_w) / (self._site.ramp_mw_per_s * 1e6)
                free_from = max(free_from, other.end + max(ramp_s, 0))
        return due - self._lead_s - PARK_FINISH_S - free_from

    def parkable(self, scope: int, parking_s: float) -> Mask:
        picture, heads = self._picture, self._picture.gangs.heads
        # One shard goes to two stores, however many there are.
        spread = np.minimum(2 * picture.gangs.size / max(len(self._site.stores), 1), 1)
        in_time = picture.roster.checkpoint_gb[heads] < self.gb_per_s * spread * parking_s
        sighted = picture.gangs.tally(picture.draws.blind) == 0
        return picture.roster.movable[heads] & picture.jobs_within(scope) & in_time & sighted

    def _floor(
        self,
        scope: int,
        left_s: float,
        reach_s: float,
        parking_s: float,
        held_w: Floats | float = NEVER,
    ) -> Floor:
        picture, inventory, site = self._picture, self._inventory, self._site
        roster, draws, inside = picture.roster, picture.draws, inventory.within(scope)
        # A booked event begins one lead before it is due, and a failover may come out of that.
        left_s = min(left_s, self._lead_s - 2 * site.timing.failover_s)
        busy = picture.has_job | picture.running
        rest_w = np.where(roster.confirmed_off, inventory.off_w, inventory.idle_w)
        full_w, capped_w, safe_w = (
            np.where(busy, draws.level_w(cap_w, ~picture.off), rest_w)
            for cap_w in (inventory.peak_w, inventory.min_cap_w, inventory.safe_cap_w)
        )
        left, failed = cap_course(site.ratings, left_s - reach_s)
        reached_w = capped_w + (full_w - capped_w) * np.float32(left)
        unpaused = pause_course(site.ratings, left_s - reach_s - roster.pause_s)
        paused_w = rest_w + (draws.high_w - rest_w) * unpaused
        pauses = roster.pausable & ~draws.blind & (paused_w < reached_w)
        reached_w = np.where(pauses, paused_w, reached_w)
        unleased_s = left_s - site.timing.lease_s - site.timing.guard_s
        cut_left, cut_failed = cap_course(site.ratings, unleased_s)
        cut_w = safe_w + (full_w - safe_w) * np.float32(cut_left)
        reached_w, cut_w = np.minimum(reached_w, held_w), np.minimum(cut_w, held_w)
        spoiled_w: Floats = np.zeros(picture.gangs.count)
        if parking_s > 0 and inventory.may_sleep:
            reached_w, spoiled_w = self._park(scope, parking_s, reached_w, cut_w)
        silence_w = self._silence_w(np.maximum(cut_w - reached_w, 0) * inside, spoiled_w)

        drop_w = (full_w - capped_w) * inside
        cut_off = max(inventory.silent_budget, int(picture.silent.sum()))
        lapsing_w = np.sort(drop_w)[len(drop_w) - cut_off :] * float(1 - cut_left)
        margin_w = picture.meter_margin_w(reached_w, scope) + float(
            np.hypot(
                failure_margin_w(drop_w * ~pauses * float(1 - left), failed),
                failure_margin_w(lapsing_w, cut_failed),
            )
        )
        overhead_w = picture.overhead_w if scope == WHOLE_SITE else 0.0
        level_w = inventory.total(reached_w, scope) + silence_w + margin_w + overhead_w
        swings_w = picture.swings_w(reached_w + (full_w - capped_w), busy & ~pauses)
        peak_w = level_w + picture.swing_margin_w(swings_w, scope)
        running_w = inventory.total(reached_w * (busy & ~pauses), scope)
        parts = {
            "jobs that cannot be paused in time": running_w,
            "paused, idle and switched-off servers": inventory.total(reached_w, scope) - running_w,
            "cover for cut-off servers": silence_w,
            "cover for failed caps and meter error": margin_w,
            "the rest of the site": overhead_w,
        }
        ranked = sorted(parts.items(), key=lambda part: -part[1])
        limited_by = ", ".join(f"{name} {watts(w)}" for name, w in ranked if w >= 1)
        return Floor(max(level_w, peak_w / (1 + TARGET_SLACK)), limited_by)

    def _park(
        self, scope: int, parking_s: float, reached_w: Floats, cut_w: Floats
    ) -> tuple[Floats, Floats]:
        """Levels with the best jobs parked, and what one silent server costs each of those."""
        picture, inventory, gangs = self._picture, self._inventory, self._picture.gangs
        parkable = self.parkable(scope, parking_s)
        each_w = (reached_w - inventory.off_w)[gangs.heads]
        spoiled_w = (gangs.size - 1) * each_w
        # One silent server keeps its whole gang from parking, so a gang's gain is mostly not firm.
        own_w = cut_w - inventory.off_w
        exposed_w = np.sort(own_w[gangs.servers(parkable)])[::-1][: inventory.silent_budget]
        usual_w = exposed_w[-1] if len(exposed_w) else np.inf
        firm_w = gangs.size * each_w - np.maximum(own_w[gangs.heads] + spoiled_w - usual_w, 0)
        size_gb = picture.roster.checkpoint_gb[gangs.heads]
        best = np.flatnonzero(parkable)
        best = best[np.argsort(-(firm_w / (size_gb + 1e-3))[best], kind="stable")]
        parked = np.zeros(gangs.count, bool)
        parked[best[: fitting(size_gb[best], self.gb_per_s * parking_s)]] = True
        off = gangs.servers(parked) | ~(picture.has_job | picture.running)
        return np.where(off, inventory.off_w, reached_w), spoiled_w * parked

    def _silence_w(self, lost_w: Floats, spoiled_w: Floats) -> float:
        """What the worst silent servers cost. Those silent now may swap places with any others."""
        picture, gangs = self._picture, self._picture.gangs
        known_w = float(lost_w[picture.silent].sum())
        known_w += float(spoiled_w[gangs.tally(picture.silent) > 0].sum())
        worst_w = lost_w.astype(np.float64)
        worst_w[gangs.heads] += spoiled_w
        return max(known_w, largest_sum(worst_w, self._inventory.silent_budget))
