"""Taking each negotiation to an entry in the log. An event has at most one under way."""

from collections.abc import Callable
from dataclasses import dataclass

from msgspec.structs import replace

from wattlease.fleet.contact import ShareWindow
from wattlease.fleet.entries import FleetAppend, FleetChange
from wattlease.fleet.negotiation import Choice, Impasse, ShareTalks
from wattlease.fleet.shares import ShareKeeper
from wattlease.fleet.sites import Sites
from wattlease.fleet.state import Split
from wattlease.ledger.records import EventRecord
from wattlease.model.timing import NEVER, LeaseTime


@dataclass
class Deal:
    decide: Callable[[LeaseTime], FleetChange | Impasse | None]
    """The entry to log, or an impasse to give up with none, or None while it is too early."""
    actor: str = ""
    done: Callable[[LeaseTime], None] = lambda _: None
    logging: bool = False


class Deals:
    talks_type = ShareTalks

    def __init__(self, sites: Sites, keeper: ShareKeeper, append: FleetAppend) -> None:
        self._sites, self._keeper, self._append = sites, keeper, append
        self.under_way: dict[str, Deal] = {}
        self._applied: list[str] = []

    def talks(
        self, event: str, stakes: Split, window: ShareWindow, target_w: float, now: LeaseTime
    ) -> ShareTalks:
        return self.talks_type(event, stakes, window, target_w, self._sites, self._keeper, now)

    def is_logging(self, event: str) -> bool:
        return event in self.under_way and self.under_way[event].logging

    def begin(self, event: str, deal: Deal, now: LeaseTime) -> None:
        """It takes the place of any that is not yet being logged, whose holds stay meanwhile."""
        if self.is_logging(event):
            raise RuntimeError(f"event {event!r} has an outcome on its way to the log")
        self.under_way[event] = deal
        self._advance(event, deal, now)

    def advance(self, now: LeaseTime) -> None:
        applied, self._applied = self._applied, []
        for event in applied:
            self._finish(event, now)
        for event, deal in list(self.under_way.items()):
            if not deal.logging:
                self._advance(event, deal, now)

    def _advance(self, event: str, deal: Deal, now: LeaseTime) -> None:
        outcome = deal.decide(now)
        if isinstance(outcome, Impasse):
            self._finish(event, now)
        elif outcome is not None:
            deal.logging = self._append(outcome, deal.actor, lambda: self._applied.append(event))

    def _finish(self, event: str, now: LeaseTime) -> None:
        self.under_way.pop(event).done(now)
        self._keeper.concluded(event, now)


def agreed_split(event: EventRecord, talks: ShareTalks, choice: Choice, calendar_s: float) -> Split:
    """The chosen holds, and the old ones for as long as they must carry the window until then."""
    due_s, split = talks.window.due_s, {}
    carried = event.due.timestamp() < due_s
    for site, stake in talks.stakes.items():
        new = choice[site]
        holds = [
            replace(old, until_s=min(old.until_s or NEVER, due_s))
            for old in stake.holds
            if carried and (old.until_s or NEVER) > calendar_s and not (new and new.id == old.id)
        ]
        held_from_s = (stake.held_from_s if carried else None) or (due_s if new else None)
        split[site] = replace(
            stake, holds=(*holds, new) if new else tuple(holds), held_from_s=held_from_s
        )
    return split
