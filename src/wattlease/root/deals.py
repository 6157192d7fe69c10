"""Getting the cells to agree to one new target: that of an event, or of an amendment.

1. Divide it by the hints, if those show room. Otherwise ask for quotes first.
2. Give each cell its share. A booking is agreed once every gate has passed it. Any other is shed
   for at once, and is agreed when the levels that the cells have confirmed add up to the target.
3. If a cell refuses, or one is stuck and the others lack the watts, try once more on fresh quotes.
"""

from collections.abc import Callable
from typing import NamedTuple

from msgspec.structs import replace

from wattlease.ledger.records import EventRecord
from wattlease.model.budgets import ScopeLoad
from wattlease.model.spoken import spoken, watts
from wattlease.model.timing import LeaseTime
from wattlease.root.cells import Cells
from wattlease.root.division import ANSWER_S, Division
from wattlease.root.floors import SiteFloor
from wattlease.root.inquiries import CellQuotes, Inquiry, is_booking, unproved_w
from wattlease.root.ledger import CellStake, Split
from wattlease.root.promises import Promises, share_id, window_of
from wattlease.splitting.market import ROUNDING

LONGEST_WAIT_S = 2.0
"""For quotes and for gates. It allows for a cell's failover."""
RECHECK_S = 1.0
HINTS_STAND_S = 0.1
"""A request that has lost this much of its deadline on the way is still judged by that one's."""
MOST_TRIES = 3


class NoDeal(NamedTuple):
    feasible_w: float
    reason: str


class CellDeal:
    def __init__(
        self,
        event: EventRecord,
        measure: Callable[[ScopeLoad], None] | None,
        site: Cells,
        promises: Promises,
        now: LeaseTime,
    ) -> None:
        """`measure` gives a new event its baseline and its target, once the load is known."""
        self.event, self._measure, self._site, self._promises = event, measure, site, promises
        self._name, self._since = event.request.id, now
        since = event.steps[-1].until if event.steps else event.due
        self._window = window_of(event, since.timestamp(), event.end.timestamp(), False)
        self._is_booking = is_booking(site, self._window, now)
        self._window = window_of(
            event, since.timestamp(), event.end.timestamp(), not self._is_booking
        )
        self._inquiry: Inquiry | None = None
        self._division: Division | None = None
        self._needs_confirming = not self._is_booking
        self._tries, self._objection, self._asked_at = 0, "", now

    def begin(self, now: LeaseTime) -> None:
        if (left_s := self._left_s(now)) <= 0 or self._is_booking or self._window.hall is not None:
            self._inquire(now)
        else:
            hinted = CellQuotes.hinted(self._site, self._window, left_s + HINTS_STAND_S, now)
            self._draft(hinted.load)
            floor = hinted.offered()
            has_room = floor.power_w + floor.slack_w <= self.event.owed_w
            if not (has_room and self._ask(hinted, floor, now)):
                self._inquire(now)

    def carry_on(self, old: Split, now: LeaseTime) -> None:
        """For terms that are no deeper than these. Only a longer window can then harm anything."""
        self._needs_confirming, self._tries = False, MOST_TRIES
        self._give(eased(old, self.event), False, None, now)

    def advance(self, now: LeaseTime) -> Split | NoDeal | None:
        """None while it goes on."""
        if self._inquiry:
            quotes = self._inquiry.quotes(now)
            return self._weigh(quotes, now) if quotes else None
        if (division := self._division) is None:
            raise RuntimeError("the deal has not begun")
        if self._needs_confirming:
            division.follow(now)
            if self._left_s(now) < 0:
                return NoDeal(0.0, "too few servers confirmed their orders in time")
        if not (objection := division.refusal):
            if self._needs_confirming and division.is_held:
                return _as_firm(division.held_split())
            if not self._needs_confirming and division.has_passed_gates():
                return division.split
            if not (objection := self._delay(division, now)):
                return None
        self._objection = objection
        self._inquire(now)
        return None

    def withdraw(self) -> None:
        if self._division and self._promises.asked.get(self._name) is self._division:
            self._promises.asked.pop(self._name).withdraw()
            self._promises.pin_threshold()

    def _left_s(self, now: LeaseTime) -> float:
        return self._window.due_s - self._site.clock.seconds(now)

    def _delay(self, division: Division, now: LeaseTime) -> str:
        if not self._needs_confirming:
            return "a cell has not answered" * (now > self._asked_at + LONGEST_WAIT_S)
        is_short = division.is_short and now > self._asked_at + RECHECK_S
        return "too few servers have confirmed their orders" * is_short

    def _draft(self, load: ScopeLoad) -> None:
        if self._measure:
            self._measure(load)

    def _inquire(self, now: LeaseTime) -> None:
        """Nothing is taken back meanwhile, so what has been shed stays shed."""
        wait_s = min(max(self._left_s(now) / 4, ANSWER_S), LONGEST_WAIT_S)
        self._inquiry = Inquiry(self._site, self._window, wait_s, now)

    def _weigh(self, quotes: CellQuotes, now: LeaseTime) -> NoDeal | None:
        self._inquiry = None
        if self._division is None:
            self._draft(quotes.load)
        if (left_s := self._left_s(now)) <= 0 and self._needs_confirming:
            return NoDeal(0.0, f"the deadline passed {-left_s:.1f} s ago")
        offered = quotes.offered()
        # A gate that has refused may have done so for another promise's sake, as offers know.
        floors = (offered,) if self._objection and self._is_booking else (offered, quotes.lowest())
        if self._tries < MOST_TRIES and any(self._ask(quotes, each, now) for each in floors):
            return None
        return self._refusal(quotes, left_s)

    def _ask(self, quotes: CellQuotes, floor: SiteFloor, now: LeaseTime) -> bool:
        cells, target_w = self._site.of(self._window.hall), self.event.owed_w
        divide = floor.firm_w if self._is_booking else floor.levels_w
        if (levels_w := divide(target_w, [cell.peak_w for cell in cells])) is None:
            return False
        stakes = {
            cell.name: CellStake(quote.load.baseline_w - quote.load.fallen_w, level_w, level_w)
            for cell, quote, level_w in zip(cells, quotes.each, levels_w, strict=True)
        }
        threshold_w = floor.threshold_w if self._is_booking else None
        split = Split(self.event.revision, target_w, stakes, False, threshold_w)
        self._give(split, self._is_booking, floor, now)
        return True

    def _give(self, split: Split, gated: bool, floor: SiteFloor | None, now: LeaseTime) -> None:
        identity = share_id(self._name, split.revision)
        self._division = Division(identity, self._window, split, self._site, now)
        self._division.ask(gated, floor.terms if floor else (), now)
        self._promises.asked[self._name] = self._division
        self._promises.pin_threshold()
        self._tries, self._asked_at = self._tries + 1, now

    def _refusal(self, quotes: CellQuotes, left_s: float) -> NoDeal:
        event = self.event
        load_w = event.baseline_w - (event.fallen_w or 0.0) - event.stacked_w
        drop_w, floor = quotes.offer(load_w)
        if load_w - drop_w <= event.owed_w and self._objection:
            return NoDeal(0.0, self._objection)
        firm = f"power is firm down to {watts(load_w - drop_w)}" if drop_w else "no drop is firm"
        doubt = quotes.load.doubt.objection(event.baseline_w) if unproved_w(quotes.load) else None
        why = "; ".join(filter(None, (floor.limited_by, doubt)))
        return NoDeal(drop_w, f"within {spoken(left_s)} {firm}: {why}")


def eased(old: Split, event: EventRecord) -> Split:
    """For a target that is no lower. Each cell gets back the same part of what it was giving."""
    given_w = {name: max(x.baseline_w - x.level_w, 1.0) for name, x in old.stakes.items()}
    back = (event.owed_w - old.target_w) * (1 - ROUNDING) / sum(given_w.values())
    stakes = {
        name: CellStake(
            x.baseline_w, x.firm_w + back * given_w[name], x.level_w + back * given_w[name]
        )
        for name, x in old.stakes.items()
    }
    return replace(old, revision=event.revision, target_w=event.owed_w, stakes=stakes)


def _as_firm(split: Split) -> Split:
    stakes = {x: replace(stake, firm_w=stake.level_w) for x, stake in split.stakes.items()}
    return replace(split, stakes=stakes)
