"""Asking sites, and polling them. A request or its answer may be lost, late or repeated."""

from collections.abc import Callable, Iterator
from functools import partial
from typing import Any, NamedTuple, Protocol, TypeVar

import msgspec

from wattlease.fleet.calendar_moves import CalendarMoves
from wattlease.fleet.contact import SiteContact
from wattlease.fleet.ledger import FleetLedger
from wattlease.model import api
from wattlease.model.shares import SiteOutlook
from wattlease.model.timing import LeaseTime
from wattlease.replication.clock import CalendarClock
from wattlease.replication.host import LogHost

POLL_S = 1.0
ANSWER_S = 5.0
"""An answer that takes longer is ignored."""

Answer = TypeVar("Answer")


class FleetHost(LogHost, Protocol):
    def ask_site(self, number: int, site: str, request: api.ShareRequest) -> None:
        """Send it once. If it is answered, call `FleetReplica.site_answered` with that number."""


class _SiteQuestion(NamedTuple):
    contact: SiteContact
    kind: type
    answered: Callable[[Any, LeaseTime], None]
    asked_at: LeaseTime


class Sites:
    """The contacts with all the fleet's sites, for one term."""

    def __init__(
        self,
        fleet: str,
        ledger: FleetLedger,
        clock: CalendarClock,
        host: FleetHost,
        numbers: Iterator[int],
        now: LeaseTime,
    ) -> None:
        self.fleet, self.ledger, self.clock, self.since = fleet, ledger, clock, now
        self._host, self._numbers = host, numbers
        self._moves = CalendarMoves(clock)
        self.contacts: dict[str, SiteContact] = {}
        self._questions: dict[int, _SiteQuestion] = {}
        self._poll_at: dict[str, LeaseTime] = {}
        self._polled: dict[str, SiteContact] = {}
        self.follow(now)

    def follow(self, now: LeaseTime, joined: str | None = None) -> None:
        """Take up the ledger's list of sites. One that has `joined` again may be a new cluster."""
        known = {name: it for name, it in self.contacts.items() if name != joined}
        records = self.ledger.state.sites
        self.contacts = {
            name: known.get(name) or SiteContact(it, self._moves, now)
            for name, it in records.items()
        }
        self._poll_at = {name: self._poll_at[name] if name in known else now for name in records}

    def tick(self, now: LeaseTime) -> None:
        self._moves.look()
        for place, (name, contact) in enumerate(self.contacts.items(), 1):
            if now >= self._poll_at[name]:
                # After the first, polls are spread over the second, so that answers do not bunch.
                first = contact.is_awaited(now)
                self._poll_at[name] = now + POLL_S * (place / len(self.contacts) if first else 1)
                self.poll(contact, now)
        self._questions = {
            n: it for n, it in self._questions.items() if now - it.asked_at < ANSWER_S
        }

    def poll(
        self, contact: SiteContact, now: LeaseTime, firm: Callable[[], None] | None = None
    ) -> None:
        """With `firm`, the site makes its floors afresh, and that is called once they are here."""
        request = api.GetOutlook(
            self.fleet, contact.name, contact.digest, firm is not None, contact.checked_era
        )
        self.ask(request, SiteOutlook, partial(self._heard, contact, now, firm), now)

    def take_polled(self) -> list[SiteContact]:
        """The sites whose outlook has come since the last call."""
        polled, self._polled = self._polled, {}
        return [it for name, it in polled.items() if self.contacts.get(name) is it]

    def ask(
        self,
        request: api.ShareRequest,
        kind: type[Answer],
        answered: Callable[[Answer, LeaseTime], None],
        now: LeaseTime,
    ) -> None:
        number = next(self._numbers)
        self._questions[number] = _SiteQuestion(self.contacts[request.site], kind, answered, now)
        self._host.ask_site(number, request.site, request)

    def answered(self, number: int, outcome: api.Outcome, now: LeaseTime) -> None:
        question = self._questions.pop(number, None)
        if question is None or self.contacts.get(question.contact.name) is not question.contact:
            return
        if isinstance(outcome, api.Problem):
            if outcome.code != "unavailable":
                self._turned_away(question, outcome)
            return
        try:
            answer: object = msgspec.json.decode(outcome, type=question.kind)
        except msgspec.DecodeError as error:
            self._turned_away(
                question, api.Problem("invalid", f"its answer cannot be read: {error}")
            )
            return
        question.contact.heard_at = now
        question.answered(answer, now)

    def _turned_away(self, question: _SiteQuestion, problem: api.Problem) -> None:
        contact, why = question.contact, problem.message
        if contact.error != why:
            self._host.log("site refused a request", site=contact.name, why=why)
        if question.kind is SiteOutlook:
            contact.error, contact.shut_out = why, problem.code in ("unauthorized", "conflict")

    def _heard(
        self,
        contact: SiteContact,
        sent_at: LeaseTime,
        then: Callable[[], None] | None,
        outlook: SiteOutlook,
        now: LeaseTime,
    ) -> None:
        if contact.hear_outlook(outlook, self.clock.seconds(sent_at), self.clock.seconds(now), now):
            self._polled[contact.name] = contact
        if then:
            then()
