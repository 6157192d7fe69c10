"""The one book of rises. In every window of time, all claims together fit in the ramp limit.

There are two exceptions, without which a small site would never get its jobs back. Ordered rises
keep a least pace even if the standing claims could fill the limit by themselves. And one server's
rise that is larger than all the room goes alone, when nothing else is booked.
"""

from bisect import bisect_left
from typing import NamedTuple

import numpy as np

from wattlease.control import ramp_limit
from wattlease.control.arrays import NEVER, Floats
from wattlease.control.ramp import unseen_caps
from wattlease.control.ramp.claims import Cause, Course, Priority, RiseClaims, StandingClaims
from wattlease.control.ramp.forecast import (
    CASES,
    SLOTS,
    TIMED_SPEEDS,
    USUAL,
    Forecast,
    Settling,
    landing_w,
    widened,
)
from wattlease.control.ramp.minute import MinuteWindow
from wattlease.control.ramp_limit import LEAST, USABLE, RampWindow
from wattlease.control.swing_sums import Swings
from wattlease.model.site import Site
from wattlease.model.timing import LeaseTime, Ratings

SUSTAINED = 0.5
"""Rises come in whole servers and whole rounds, which can waste up to the rest of the room."""
SLOWEST = 0.05
"""They come back slower, down to this share, where that leaves room for the largest swing."""
HOPELESS = 1.1, 1.5
"""A swing of this many times the limit breaks it alone, so the pace goes back up to `LEAST`."""
NEARLY_CLEAR = 0.1
"""With no more of the room booked, a gang that does not fit is split: waiting would not help."""
ASKS_AGAIN_S = 2.0
"""A claim that was refused keeps its place for this long, within which its owner asks again."""
WORTH_A_ROUND = 0.1
"""Of the room. No round is brought forward for less."""
MOST_ROOM = 0.7
"""Of what a later round could grant. The rest is not lost, but goes in the round after."""
_IS_USUAL = (np.arange(CASES) == USUAL)[:, None]


class _Wait(NamedTuple):
    """A claim that was refused."""

    priority: Priority
    until: LeaseTime
    for_overdue: bool
    """It will not fit until overdue rises have come, however long it waits."""


class _Page:
    """The part of the book for one of the site's limits, such as 1 MW in any second."""

    def __init__(self, window: RampWindow, site: Site, now: LeaseTime) -> None:
        self.span_s = window.span_s
        self.set_limit(window.limit_w, site)
        self.forecast = Forecast(self.span_s, _settling(site.ratings), now)

    def set_limit(self, limit_w: float, site: Site) -> None:
        self.limit_w, self.usable_w = limit_w, limit_w - unseen_caps.slack_w(site, limit_w)

    def rooms_w(self, swings: Swings) -> Floats:
        """What these leave for ordered rises: a row for each case, and a column for each swing."""
        limit_w, wild_w = self.limit_w, swings.wild_w
        # The least pace is smooth in the swing, so that a meter's error changes it little.
        wild = USABLE - LEAST, USABLE - SLOWEST, *HOPELESS
        least_w = limit_w * np.interp(wild_w / limit_w, wild, (LEAST, SLOWEST, SLOWEST, LEAST))
        usual_w = np.maximum(self.usable_w - swings.wildest_w, least_w)
        # Rises that all land at their worst, during the wildest swing, would take two rare things.
        rooms_w = np.where(_IS_USUAL, usual_w, np.maximum(limit_w - wild_w, usual_w))
        return np.maximum(rooms_w, SLOWEST * limit_w)

    def fitting(self, claims: RiseClaims, rooms_w: Floats, booked_w: Floats) -> int:
        """How many of these fit, from the front. `rooms_w` has a column for each claim."""
        shares = self.forecast.shares(claims.earliest, claims.latest)
        booked_w = widened(booked_w, shares.shape[2])[:, : shares.shape[2]]
        sums_w = np.cumsum(claims.watts, axis=1)
        # A window can be overfull, since a standing claim grows without asking.
        free_w, lost_w = (rooms_w[:, :1] - booked_w).clip(0), rooms_w[:, :1] - rooms_w[:, 1:]

        def too_much(last: int) -> bool:
            return bool((landing_w(sums_w[:, last], shares) + lost_w[:, last, None] > free_w).any())

        return bisect_left(range(len(claims)), True, key=too_much)

    def most_w(self, mix: Floats, rooms_w: Floats, earliest: LeaseTime, latest: LeaseTime) -> float:
        """The largest rise that fits between these times. `mix` has its share of each course."""
        lands = landing_w(mix, self.forecast.shares(earliest, latest))
        free_w = rooms_w - widened(self.forecast.booked_w, lands.shape[1])[:, : lands.shape[1]]
        return float((free_w[lands > 0] / lands[lands > 0]).min())


class RampBook:
    def __init__(self, site: Site, now: LeaseTime) -> None:
        self._pages = [_Page(window, site, now) for window in ramp_limit.windows(site)]
        self._second = self._pages[0]
        self.minute = MinuteWindow(site) if ramp_limit.has_minute_limit(site) else None
        self.since, self._late_s = now, site.timing.raise_s
        self._waits: dict[Cause, _Wait] = {}
        self._site, self._scale = site, 1.0
        self._inherit()
        # Until the site has been looked at, its swings may be of any size.
        wide_w = max(HOPELESS) * self._second.limit_w
        self.stand(StandingClaims(Swings(wide_w, wide_w)), site.ratings, now)

    def _inherit(self) -> None:
        """The last leader may have been filling every window until this one took over."""
        for page in self._pages:
            page.forecast.assume_spent(USABLE * page.limit_w, self.since, self._late_s)

    def stand(self, standing: StandingClaims, ratings: Ratings, now: LeaseTime) -> None:
        """Replace the standing claims. `ratings` are as the hardware has been measured."""
        self.standing = standing
        self._rooms_w = [page.rooms_w(standing.swings) for page in self._pages]
        rated_anew = _settling(ratings) != self._second.forecast.settling
        for page in self._pages:
            page.forecast.advance(now)
            page.forecast.settling = _settling(ratings)
        if rated_anew:
            self._inherit()

    def scale_to(self, scale: float) -> None:
        """For a cell, whose root lends it more of the site's limit, or borrows some of its own."""
        if scale != self._scale:
            self._scale = scale
            for page, window in zip(self._pages, ramp_limit.windows(self._site), strict=True):
                page.set_limit(scale * window.limit_w, self._site)
            self._rooms_w = [page.rooms_w(self.standing.swings) for page in self._pages]

    @property
    def standing_limit_w(self) -> float:
        """The least limit that has room for the standing claims, and for the least pace."""
        swings, overdue_w = self.standing
        slack_w = self._second.limit_w - self._second.usable_w
        return float(swings.wildest_w + overdue_w + slack_w) / (1 - LEAST)

    def lets_go(self, servers: list[int]) -> bool:
        """Whether there is room for the fall of an instance that can wait to leave its servers."""
        return self.minute is None or self.minute.falls.lets_go(servers)

    def expect_falls(self, coming_w: float) -> None:
        """Commitments will take this much within a minute, so other falls must leave it to them."""
        if self.minute:
            self.minute.falls.coming_w = coming_w

    def fall_room_w(self) -> float:
        return self.minute.falls.room_w() if self.minute else NEVER

    def add_overdue(self, more_w: float) -> None:
        """A save has been let in since the standing claims were last replaced."""
        self.standing = self.standing._replace(overdue_w=self.standing.overdue_w + more_w)

    def grant(self, claims: RiseClaims, now: LeaseTime, may_go_alone: bool = True) -> int:
        """Book as many of these claims as fit, from the front, and return how many that is."""
        for page in self._pages:
            page.forecast.advance(now)
        self.withdraw(claims.cause)
        count = self._grantable(claims, now, may_go_alone)
        if self.minute:
            self.minute.add(claims, count := min(count, self.minute.fitting(claims, now)))
        if count < len(claims):
            self.note_wait(claims.cause, claims.priority, now, self._awaits_overdue(claims, count))
        if count:
            self._add(claims.watts[:, :count].sum(axis=1), claims.earliest, claims.latest)
        return count

    def enter(self, claims: RiseClaims) -> None:
        """Book these whether or not they fit: an earlier leader has granted them."""
        self._add(claims.watts.sum(axis=1), claims.earliest, claims.latest)
        if self.minute:
            self.minute.add(claims, len(claims))

    def narrow(self, granted: RiseClaims, begun_by: Floats) -> None:
        """These claims' rises are now known to have begun by these times, one for each."""
        for forecast in (page.forecast for page in self._pages):
            was = forecast.shares(granted.earliest, granted.latest)
            change_w = -landing_w(granted.watts.sum(axis=1), was)
            latest = np.minimum(forecast.rounded(begun_by.clip(granted.earliest)), granted.latest)
            for each in np.unique(latest).tolist():
                shares = forecast.shares(granted.earliest, each)
                by_course_w = granted.watts[:, latest == each].sum(axis=1)
                change_w[:, : shares.shape[2]] += landing_w(by_course_w, shares)
            forecast.add(change_w)

    def note_wait(
        self, cause: Cause, priority: Priority, now: LeaseTime, for_overdue: bool = False
    ) -> None:
        self._waits[cause] = _Wait(priority, now + ASKS_AGAIN_S, for_overdue)

    def withdraw(self, cause: Cause) -> None:
        """Whatever this cause was waiting for is no longer wanted."""
        self._waits.pop(cause, None)

    def has_waits(self, now: LeaseTime) -> bool:
        return any(now < wait.until for wait in self._waits.values())

    def is_outranked(self, priority: Priority, now: LeaseTime) -> bool:
        return any(wait.priority > priority and now < wait.until for wait in self._waits.values())

    def is_held_up_by_overdue(self, now: LeaseTime) -> bool:
        """Whether a claim can have room only once overdue rises have come."""
        return any(wait.for_overdue and now < wait.until for wait in self._waits.values())

    @property
    def room_w(self) -> float:
        """What the swings leave of a second."""
        return float(self._rooms_w[0][USUAL, 0])

    def free_w(self, now: LeaseTime) -> float:
        """What the booked rises leave of that. Overdue rises have a claim on it."""
        return min(
            float((rooms_w[:, 0] - page.forecast.ahead_w(now).max(axis=1, initial=0)).min())
            for page, rooms_w in zip(self._pages, self._rooms_w, strict=True)
        )

    def best_moment(
        self, refused_w: Floats, earliest: LeaseTime, latest: LeaseTime
    ) -> LeaseTime | None:
        """When to ask again for a rise that was refused, which has these watts in each course.

        That is when most of the room that there will be by `latest` is first there, or None if the
        moment hardly matters. Quick rises leave the window all at once, and the next should follow.
        """
        page, rooms_w = self._second, self._rooms_w[0] - self.standing.overdue_w

        def most_w(at: LeaseTime) -> float:
            return page.most_w(refused_w / refused_w.sum(), rooms_w, at, at + self._late_s)

        enough_w = MOST_ROOM * most_w(latest)
        if enough_w < max(WORTH_A_ROUND * self.room_w, refused_w.sum(), most_w(earliest)):
            return None
        moments: list[LeaseTime] = [*page.forecast.moments(earliest, latest).tolist(), latest]
        return min(moments[bisect_left(moments, enough_w, key=most_w)], latest)

    def is_clear(self, now: LeaseTime) -> bool:
        """Whether every ordered rise has landed, and lies a whole second back."""
        return not self._second.forecast.ahead_w(now).size

    def sure_w_per_s(self, swings: Swings) -> float:
        """The pace that rises of any course keep up beside these claims. Promises rest on it."""
        paces = []
        for page in self._pages:
            spans_s = page.span_s + (self._late_s + page.span_s / SLOTS) * ~_IS_USUAL
            paces.append(float((page.rooms_w(swings) / spans_s).min()))
        return SUSTAINED * min(paces) / max(self._scale, 1.0)  # A loan may be taken back.

    def most_ordered_w(self, now: LeaseTime) -> float:
        """The most that the granted claims can have added, in the second until now."""
        return float(self._second.forecast.ahead_w(now)[:, :2].max(initial=0))

    def most_between_speeds_w(self, now: LeaseTime, cap_s: float) -> float:
        """The same if timed caps take `cap_s`: the next slower case's claims, landing sooner."""
        forecast = self._second.forecast
        speed = cap_s / forecast.settling.cap_s if forecast.settling.cap_s else 0.0
        if not TIMED_SPEEDS[1] < speed < TIMED_SPEEDS[-1]:
            return 0.0
        slower = bisect_left(TIMED_SPEEDS, speed)
        booked_w = forecast.ahead_w(now)[1 + slower, :2].max(initial=0)
        return float(booked_w * TIMED_SPEEDS[slower] / speed)

    @property
    def most_unordered_w(self) -> float:
        """The most that the standing claims can add in a second, with the slack for errors."""
        swings, overdue_w = self.standing
        slack_w = self._second.limit_w - self._second.usable_w
        return float(swings.total_w + overdue_w + slack_w)

    def _grantable(self, claims: RiseClaims, now: LeaseTime, may_go_alone: bool) -> int:
        sums_w = np.cumsum(claims.watts.sum(axis=0))
        if self.is_outranked(claims.priority, now):
            # A start with nothing to read is no rise. Even a raise of no watts may free a swing.
            return int(sums_w.searchsorted(0, side="right")) * (claims.cause != Cause.RAISE)
        count = self._in_whole_gangs(claims, self._fitting(claims, booked=True))
        may_go_alone &= self._scale >= 1
        alone = may_go_alone and self.is_clear(now) and not self._overdue_w(claims)
        return max(count, min(len(claims), int(alone)))

    def _in_whole_gangs(self, claims: RiseClaims, count: int) -> int:
        """Ranks wait for each other and then rise together, so a gang goes whole if it ever can."""
        if claims.unit is None or count == len(claims):
            return count
        whole = int(np.argmax(claims.unit == claims.unit[count]))
        taken_w = self._second.forecast.booked_w.max(initial=0)
        # Its last rank will need the whole book, and the first must not wait for a save meanwhile.
        taken_w += self._overdue_w(claims) * bool(claims.watts[Course.STEP, count])
        return whole if whole or taken_w > NEARLY_CLEAR * self.room_w else count

    def _fitting(self, claims: RiseClaims, booked: bool) -> int:
        """Beside the standing claims, and beside what is `booked` or else in an empty book."""
        count = len(claims)
        for page, room_w in zip(self._pages, self._rooms_w, strict=True):
            rooms_w = np.repeat(room_w, len(claims) + 1, axis=1)
            if claims.swings is not None:
                after_w = page.rooms_w(claims.swings)
                rooms_w[:, 1:] = np.minimum.accumulate(np.minimum(after_w, room_w), axis=1)
            rooms_w -= self._overdue_w(claims)
            count = min(count, page.fitting(claims, rooms_w, page.forecast.booked_w * booked))
        return count

    def _overdue_w(self, claims: RiseClaims) -> float:
        """A save's writes come before its return. A promise cannot wait for a slow program."""
        exempt = claims.cause == Cause.WRITE or claims.priority > Priority.ORDINARY
        return 0.0 if exempt else self.standing.overdue_w

    def _awaits_overdue(self, claims: RiseClaims, granted: int) -> bool:
        if granted or not self._overdue_w(claims):
            return False
        first = 1 if claims.unit is None else np.count_nonzero(claims.unit == claims.unit[0])
        return bool(self._fitting(claims, booked=False) < first)

    def _add(self, by_course_w: Floats, earliest: LeaseTime, latest: LeaseTime) -> None:
        for page in self._pages:
            page.forecast.add(landing_w(by_course_w, page.forecast.shares(earliest, latest)))


def _settling(ratings: Ratings) -> Settling:
    return Settling(ratings.pause_settle_s, ratings.cap_settle_s)
