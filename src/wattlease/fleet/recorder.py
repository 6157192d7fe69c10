"""One trace and one verdict for each event, from the sum of its sites' seconds."""

from collections import deque
from dataclasses import dataclass, field
from functools import partial
from itertools import groupby
from math import ceil, floor
from operator import itemgetter

import numpy as np
from msgspec.structs import replace

from wattlease.fleet.contact import CHECKED_SKEW_S, SiteContact
from wattlease.fleet.deals import Deals
from wattlease.fleet.entries import FleetAppend
from wattlease.fleet.offers import window_of
from wattlease.fleet.settlement import LoadsAtStart, shared_w
from wattlease.fleet.sites import Sites
from wattlease.fleet.state import Split, Stake
from wattlease.judging.judge import Judge
from wattlease.judging.sums import summed_points
from wattlease.ledger.arithmetic import Floats
from wattlease.ledger.entries import EventWatched
from wattlease.ledger.records import EventRecord, Point
from wattlease.model import api, views
from wattlease.model.seconds import SAMPLE_S, UNWATCHED_S, EventSeconds, SecondsRun
from wattlease.model.shares import ShareSeconds
from wattlease.model.timing import LONG_AGO, NEVER, LeaseTime

ASK_EVERY_S = 2.0
TRACES_A_TICK = 2
BEFORE_S = 10
"""A trace begins this long before its event starts, as each site's does."""
LONGEST_LEAD_S = 600
AFTER_S = 3
"""By this long after a window, the last sample that speaks of it is complete."""
PATIENCE_S = 86_400.0
"""A verdict waits this long past the window for a silent site, which then counts at its peak."""
SECONDS_AN_ENTRY = 300
RUNS_AHEAD = 2 * SECONDS_AN_ENTRY
"""No more are fetched from one site while the sum waits for another."""
KEPT_SAMPLES = 900
MARGIN_S = ceil(UNWATCHED_S) + 1
"""A short gap is bridged from the seconds on either side, so those are kept too."""


@dataclass
class _SiteSeconds:
    next_s: int
    runs: list[SecondsRun] = field(default_factory=list)
    complete_at_s: float = 0.0
    """When it last said that none would follow. A hold that is made later starts them again."""
    sold_w: list[tuple[float, float]] = field(default_factory=list)
    """As in `ShareSeconds`."""
    estimated_w: dict[int, float] = field(default_factory=dict)
    """By the first second of each of `runs`."""

    def hear_sales(self, since_s: float, sold_w: list[tuple[float, float]]) -> None:
        """An answer is whole only from the second that was asked for."""
        at_first_w = float(_stepped_w(sold_w, np.array([since_s]))[0])
        earlier = (it for it in self.sold_w if it[0] < since_s)
        steps = [*earlier, (since_s, at_first_w), *(it for it in sold_w if it[0] > since_s)]
        self.sold_w = [next(alike) for _, alike in groupby(steps, key=itemgetter(1))]

    def hear(self, asked_s: float, page: EventSeconds) -> None:
        self.runs += [run for run in page.runs if run.first_s + run.count > self.next_s]
        self.next_s = max(self.next_s, page.next_s)
        self.complete_at_s = asked_s if page.complete else 0.0

    @property
    def settled_s(self) -> float:
        """Up to here no later answer changes anything. The end of a short gap would bridge it."""
        bounded = (run for run in reversed(self.runs) if run.high_w is not None)
        bounded_s = next((run.first_s + run.count for run in bounded), 0)
        known_s = bounded_s if self.next_s - bounded_s <= UNWATCHED_S else self.next_s
        return max(known_s, self.complete_at_s)


@dataclass
class _Summing:
    next_s: int
    """The first second that is not yet in the log."""
    sites: dict[str, _SiteSeconds]
    loads: LoadsAtStart
    asked_at: LeaseTime = LONG_AGO
    logging: bool = False


class FleetRecorder:
    def __init__(self, sites: Sites, deals: Deals, append: FleetAppend) -> None:
        self._sites, self._ledger, self._clock = sites, sites.ledger, sites.clock
        self._deals, self._append = deals, append
        self._summings: dict[str, _Summing] = {}
        self.recent: deque[views.Sample] = deque(maxlen=KEPT_SAMPLES)
        """One a second, from the sites' outlooks. No verdict rests on these."""
        self._recent_w: deque[dict[str, float]] = deque(maxlen=KEPT_SAMPLES)
        """Each site's part of those."""
        self._sampled_at = LONG_AGO

    def sample(self, now: LeaseTime) -> views.Sample:
        """A site whose last reading is stale counts as estimated."""
        power_w = estimated_w = work = done = 0.0
        for contact in self._sites.contacts.values():
            outlook = contact.outlook
            site_w = self.likely_w(contact, now)
            power_w += site_w
            estimated_w += contact.estimated_w(site_w, now)
            if outlook:
                work, done = (
                    work + outlook.terms.work,
                    done + outlook.terms.work * outlook.work_share,
                )
        return views.Sample(
            self._clock.calendar(now),
            power_w / 1e6,
            estimated_w / 1e6,
            done / work if work else 1.0,
        )

    def likely_w(self, contact: SiteContact, now: LeaseTime) -> float:
        """A site that is out of reach draws its load, or the lowest limit that it still holds."""
        outlook, facts, calendar_s = contact.outlook, contact.facts, self._clock.seconds(now)
        if outlook and contact.in_reach(now):
            return outlook.power_w
        by_event = self._ledger.unended_holds(contact.name, calendar_s).values()
        limits_w = [it.limit_w for holds in by_event for it in holds if it.due_s <= calendar_s]
        if outlook and outlook.own_limit and calendar_s < outlook.own_limit[1]:
            limits_w.append(outlook.own_limit[0])
        return min([facts.baseline_w - facts.fallen_w if facts else 0.0, *limits_w])

    def tick(self, now: LeaseTime) -> None:
        if floor(now) > self._sampled_at:
            self._sampled_at = floor(now)
            self.recent.append(self.sample(now))
            contacts = self._sites.contacts
            self._recent_w.append({name: self.likely_w(it, now) for name, it in contacts.items()})
        calendar_s, events = self._clock.seconds(now), self._ledger.events.open
        begun = [
            name for name, it in events.items() if it.cancelled_at or _first_s(it) < calendar_s
        ]
        self._summings = summings = {
            name: self._summings.get(name) or self._begin(events[name]) for name in begun
        }
        due = [
            name
            for name, it in summings.items()
            if now >= it.asked_at + ASK_EVERY_S and not it.logging
        ]
        for name in sorted(due, key=lambda name: summings[name].asked_at)[:TRACES_A_TICK]:
            # An entry that landed behind an amendment would judge the window by its old terms.
            if not self._deals.is_logging(name):
                self._note_loads(events[name], summings[name], now)
                self._log(events[name], summings[name], calendar_s)
                self._ask(events[name], summings[name], now)

    def _begin(self, event: EventRecord) -> _Summing:
        next_s = _first_s(event)
        if event.points:
            next_s = max(next_s, floor(event.origin.timestamp() + event.points[-1].offset_s) + 1)
        split = self._ledger.state.splits[event.request.id]
        sites = {site: _SiteSeconds(next_s - MARGIN_S) for site in split}
        return _Summing(next_s, sites, LoadsAtStart(event.start))

    def _note_loads(self, event: EventRecord, summing: _Summing, now: LeaseTime) -> None:
        if summing.loads.start != event.start:
            summing.loads = LoadsAtStart(event.start)
        summing.loads.poll(self._sites, now)

    def _ask(self, event: EventRecord, summing: _Summing, now: LeaseTime) -> None:
        summing.asked_at = now
        for site, seconds in summing.sites.items():
            contact = self._sites.contacts.get(site)
            if contact and contact.in_reach(now) and len(seconds.runs) < RUNS_AHEAD:
                self._ask_site(event, summing, contact, now)

    def _ask_site(
        self, event: EventRecord, summing: _Summing, contact: SiteContact, now: LeaseTime
    ) -> None:
        """Only once a poll has shown its calendar to be either right or wrong."""
        if contact.outlook is None or not (contact.checked_era or contact.is_skewed):
            return
        site, era, asked_s = contact.name, contact.outlook.era, self._clock.seconds(now)
        seconds, loads, is_skewed = summing.sites[site], summing.loads, contact.is_skewed

        def heard(page: ShareSeconds, _: LeaseTime) -> None:
            seconds.hear_sales(request.since_s, page.sold_w)
            firsts_s = (run.first_s for run in page.runs)
            seconds.estimated_w.update(zip(firsts_s, page.estimated_w, strict=False))
            seconds.hear(asked_s, page.without_bounds() if is_skewed else page)
            if page.start_load_w is not None:
                loads.logged_w[site] = page.start_load_w

        starts_from_s = floor(contact.start_s(window_of(event)) - CHECKED_SKEW_S)
        request = api.GetShareSeconds(
            self._sites.fleet, site, event.request.id, seconds.next_s, era, starts_from_s
        )
        self._sites.ask(request, ShareSeconds, heard, now)

    def _log(self, event: EventRecord, summing: _Summing, calendar_s: float) -> None:
        split = self._ledger.state.splits[event.request.id]
        until_s, closed = _reach(event, split, summing, calendar_s)
        if until_s > summing.next_s + SECONDS_AN_ENTRY:
            until_s, closed = summing.next_s + SECONDS_AN_ENTRY, False
        # Each site has logged its load by the time that it logs a second from after the start.
        started = until_s > event.start.timestamp()
        load = summing.loads.unlogged(event, split, self._sites) if started else None
        if load:  # It goes ahead of the points, whose shared energy depends on it.
            until_s, closed = summing.next_s, False
        if until_s <= summing.next_s and not (closed or load):
            return
        points = self._points(event, split, summing, until_s)
        watched = EventWatched(
            event.request.id,
            points,
            {},
            SAMPLE_S / 2,
            site_meter=False,
            closed=closed,
            origin=event.origin,
            start_load=load,
            judgement=Judge(event).weigh(points, last=closed),
            traces=len(self._summings),
        )

        def applied() -> None:
            summing.logging, summing.next_s = False, max(until_s, summing.next_s)
            for seconds in summing.sites.values():
                old = sum(run.first_s + run.count < until_s - MARGIN_S for run in seconds.runs[:-1])
                del seconds.runs[:old]
                kept = {run.first_s for run in seconds.runs} & seconds.estimated_w.keys()
                seconds.estimated_w = {first_s: seconds.estimated_w[first_s] for first_s in kept}

        summing.logging = self._append(watched, "", applied)

    def _points(
        self, event: EventRecord, split: Split, summing: _Summing, until_s: int
    ) -> list[Point]:
        at_s = np.arange(summing.next_s + SAMPLE_S / 2, until_s, dtype=np.float64)
        runs = [summing.sites[site].runs or self._guess(site, split[site], at_s) for site in split]
        peaks_w = [self._peak_w(site, stake) for site, stake in split.items()]
        estimates_w = [summing.sites[site].estimated_w for site in split]
        points = summed_points(runs, event.origin, summing.next_s, until_s, peaks_w, estimates_w)
        offsets_s = [event.offset_s(sample.at) for sample in self.recent]
        shares = np.interp(
            [it.offset_s for it in points], offsets_s, [it.work_share for it in self.recent]
        )
        sold_w = sum((_stepped_w(it.sold_w, at_s) for it in summing.sites.values()), 0 * at_s)
        beyond_w = partial(self._beyond_w, split, at_s)
        others_w = shared_w(event, points, sold_w, self._ledger.state.events.values(), beyond_w)
        return [
            replace(point, work_share=float(share), shared_w=float(other_w))
            for point, share, other_w in zip(points, shares, others_w, strict=True)
        ]

    def _peak_w(self, site: str, stake: Stake) -> float:
        contact = self._sites.contacts.get(site)
        return max(stake.peak_w, contact.facts.peak_w if contact and contact.facts else 0.0)

    def _guess(self, site: str, stake: Stake, at_s: Floats) -> list[SecondsRun]:
        """For a site that has sent no seconds. They bound nothing."""
        pairs = zip(at_s.tolist(), self._polled_w(site, stake, at_s).tolist(), strict=True)
        return [SecondsRun(floor(each_s), 1, 0.0, likely_w, None) for each_s, likely_w in pairs]

    def _polled_w(self, site: str, stake: Stake, at_s: Floats) -> Floats:
        """Its likely power at these Unix times. The nearest poll stands for any that lack."""
        polled_w = [each_w.get(site, stake.baseline_w) for each_w in self._recent_w]
        likely_w: Floats = np.interp(at_s, [it.at.timestamp() for it in self.recent], polled_w)
        return likely_w

    def _beyond_w(self, split: Split, at_s: Floats, other: EventRecord) -> Floats:
        """How much more another event's sites draw than these. Some may have joined or left."""
        its, beyond_w = self._ledger.state.splits.get(other.request.id, split), np.zeros(len(at_s))
        for site, stake in (its | split).items():
            if sign := (site in its) - (site in split):
                beyond_w += sign * self._polled_w(site, stake, at_s)
        return beyond_w


def _stepped_w(steps: list[tuple[float, float]], at_s: Floats) -> Floats:
    """At each of these times, the watts of the last step before it, or 0."""
    places = np.searchsorted([since_s for since_s, _ in steps], at_s, side="right")
    stepped_w: Floats = np.array([0.0, *(each_w for _, each_w in steps)])[places]
    return stepped_w


def _first_s(event: EventRecord) -> int:
    return floor(max(event.start.timestamp(), event.due.timestamp() - LONGEST_LEAD_S)) - BEFORE_S


def _reach(
    event: EventRecord, split: Split, summing: _Summing, calendar_s: float
) -> tuple[int, bool]:
    """The second before which the sum is known, and whether the trace ends there."""
    if event.end <= event.due:
        return summing.next_s, True
    over_s = ceil(event.end.timestamp()) + AFTER_S
    if calendar_s > over_s + PATIENCE_S:
        return over_s, True
    holders = [
        (summing.sites[site], it.held_from_s) for site, it in split.items() if it.held_from_s
    ]
    if calendar_s > over_s and all(seconds.complete_at_s > over_s for seconds, _ in holders):
        traced_s = max([over_s, *(seconds.next_s for seconds, _ in holders)])
        return min(traced_s, ceil(calendar_s)), True
    settled_s = min(
        (max(seconds.settled_s, _unheld_until_s(event, from_s)) for seconds, from_s in holders),
        default=NEVER,
    )
    return floor(min(settled_s, calendar_s - AFTER_S)), False


def _unheld_until_s(event: EventRecord, held_from_s: float) -> float:
    """A site that got its first hold in the open window counted at its peak until then."""
    return held_from_s - AFTER_S if held_from_s > event.due.timestamp() else 0.0
