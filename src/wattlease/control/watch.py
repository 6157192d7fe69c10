"""Keeping the record of power: the history behind baselines, and each event's trace in the log."""

from collections import Counter

import numpy as np

from wattlease.control.arrays import LONG_AGO, Floats, Ints
from wattlease.control.limits import Limit, lead_s
from wattlease.control.office import Office
from wattlease.control.picture import Picture
from wattlease.ledger.entries import EventWatched
from wattlease.ledger.records import Event, Point
from wattlease.model.timing import LeaseTime

LOG_EVERY_S = 4.0
COSTS_EVERY_S = 20.0
BEFORE_S = 10.0
BLUR_S = 1.0
RECOVERED = 0.001
"""A hall is back once the rises still wanted are under this share of its power."""
MAX_RECOVERY_S = 1200.0


class Costs:
    """Seconds of progress that each job has lost and the log has not yet been told of."""

    def __init__(self, now: LeaseTime) -> None:
        self.since = now
        self._lost_s: Counter[int] = Counter()
        self._numbers = np.zeros(0, int)
        self._running_s = np.zeros(0)

    def add(self, numbers: Ints, lost_s: Floats) -> None:
        if not np.array_equal(numbers, self._numbers):
            self._fold()
            self._numbers, self._running_s = numbers, np.zeros(len(numbers))
        self._running_s += lost_s

    def take(self) -> dict[int, float]:
        self._fold()
        return dict(self._lost_s)

    def _fold(self) -> None:
        some = self._running_s > 0
        pairs = zip(self._numbers[some].tolist(), self._running_s[some].tolist(), strict=True)
        self._lost_s.update(dict(pairs))
        self._running_s[:] = 0


class Watch:
    def __init__(self, office: Office, now: LeaseTime) -> None:
        self._office = office
        site = office.inventory.site
        self._lead_s = lead_s(site.timing, site.ratings)
        self._limited_at = np.full(office.inventory.halls, now)
        self._busy_at = self._limited_at.copy()
        self._last_held_token = office.ledger.state.last_token
        self._logged_at: dict[str, LeaseTime] = {}
        self._costs: dict[str, Costs] = {}
        self._costed_at = now
        self.work_share = 1.0

    def hold(self, limits: list[Limit], picture: Picture) -> bool:
        """Mark the halls that are held down or coming back. True if one has just become so."""
        office, now = self._office, picture.now
        inventory, history = office.inventory, office.history
        limited = np.array([any(x.covers(hall) for x in limits) for hall in range(inventory.halls)])
        begins = bool((limited & ~history.held).any())
        if limited.any() or history.held.any():
            if limited.any():
                self._last_held_token = office.ledger.state.last_token
            # Jobs that have started since are no part of coming back, and may never stop coming.
            held = (office.roster.token <= self._last_held_token) | office.roster.unparked
            waiting_w = inventory.by_hall(office.governor.waiting_w * held)
            rising = waiting_w > RECOVERED * inventory.by_hall(picture.estimate_w)
            away = inventory.by_hall(office.returning(now)) > 0
            self._limited_at[limited] = now
            self._busy_at[limited | rising | away | (office.ledger.job_counts["parked"] > 0)] = now
            unsettled = now - self._busy_at <= picture.ratings.cap_settle_s
            history.held = limited | (
                history.held & unsettled & (now - self._limited_at < MAX_RECOVERY_S)
            )
        return begins

    def sample(self, picture: Picture) -> bool:
        """True if that completes a second."""
        office = self._office
        power_w, estimated_w = (
            office.inventory.by_hall(each)
            for each in (picture.estimate_w, picture.estimate_w * ~picture.metered)
        )
        return office.history.add(
            office.clock.seconds(picture.now),
            np.append(power_w, power_w.sum() + picture.overhead_w),
            np.append(
                estimated_w, 0 if self._office.site_meter.fresh(picture.now) else estimated_w.sum()
            ),
            self.work_share,
        )

    def trace(self, picture: Picture, speeds: Floats) -> None:
        """Once a second: account for lost work, and log what the open events have seen."""
        office, now, heads = self._office, picture.now, picture.gangs.heads
        roster, elapsed_s, self._costed_at = office.roster, now - self._costed_at, now
        away = [job for job in roster.waiting.values() if job.state == "parked"]
        value = roster.weight[heads] * picture.gangs.size
        full = float(value.sum()) + sum(job.spec.weight * job.spec.servers for job in away)
        self.work_share = float((value * speeds).sum()) / full if full else 1.0
        for name, event in list(office.ledger.open_events.items()):
            begin = office.clock.lease_time(event.due) - self._lead_s
            end = office.clock.lease_time(event.end)
            if now < min(begin, end) and not office.history.held.any():
                continue
            scope = office.inventory.scope(event.request.hall)
            costs = self._costs.setdefault(name, Costs(now))
            if now >= min(begin, office.clock.lease_time(event.start)):
                numbers = np.append(roster.number[heads], [job.number for job in away]).astype(int)
                lost = np.append((1 - speeds) * picture.jobs_within(scope), np.ones(len(away)))
                costs.add(numbers, lost * elapsed_s)
            elif now < end:
                continue
            recovered = not office.history.held[scope if scope >= 0 else slice(None)].any()
            closed = now > end + 2 * BLUR_S and (recovered or now > end + MAX_RECOVERY_S / 2)
            closed &= name not in office.limits
            if closed or now - self._logged_at.get(name, LONG_AGO) >= LOG_EVERY_S:
                self._log(event, scope, closed, now)

    def points(self, event: Event, scope: int) -> list[Point]:
        """What has been seen of an open event since its last logged point."""
        begin_s = min(event.request.deadline_s - self._lead_s, 0) - BEFORE_S
        after_s = event.points[-1].offset_s if event.points else begin_s
        start_s = event.start.timestamp()
        return [
            Point(
                each.calendar_s - start_s,
                each.power_w[scope],
                each.estimated_w[scope],
                each.work_share,
            )
            for each in self._office.history.seconds
            if each.calendar_s - start_s > after_s
        ]

    def _log(self, event: Event, scope: int, closed: bool, now: LeaseTime) -> None:
        name = event.request.id
        if ("watch", name) in self._office.deciding:
            return
        self._logged_at[name] = now
        lost_s: dict[int, float] = {}
        if closed or now - self._costs[name].since >= COSTS_EVERY_S:
            lost_s = self._costs.pop(name).take()
        if closed:
            del self._logged_at[name]
        metered = scope < 0 and self._office.site_meter.fresh(now)
        watched = EventWatched(name, self.points(event, scope), lost_s, BLUR_S, metered, closed)
        self._office.decide(("watch", name), watched)
