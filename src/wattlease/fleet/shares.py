"""Keeping each site's shares as the fleet wants them.

The rule is to tighten before logging, and to loosen only after. So a site is to have every hold
that the *committed* log still needs, and every hold that a negotiation has asked for, until that
negotiation's outcome is committed too. All else is released.
"""

from datetime import UTC, datetime
from itertools import count, islice

from wattlease.fleet.contact import NEARLY_S, ShareWindow, SiteContact
from wattlease.fleet.sites import Sites
from wattlease.fleet.state import ShareHold
from wattlease.model import api
from wattlease.model.shares import HOLD_PREFIX, LIMIT_SUFFIX, ShareState
from wattlease.model.timing import NEVER, LeaseTime

LINGER_S = 0.25
"""A hold is kept this long after the holds that replace it are due."""
ORPHAN_S = 3.0
"""A new leader leaves undecided holds alone for this long, since their client may ask again."""
SENDS_A_POLL = 10
"""Half of what a site lets one token send in a second."""
BEGUN_S = 0.05
"""An urgent hold starts this long ago, so that the site sheds for it at once."""
LONGEST_DEADLINE_S, LONGEST_HOLD_S = 86_400.0, 7 * 86_400.0
ID_CHARS = 120
"""Of the event's id, in the id of a hold."""


class ShareKeeper:
    def __init__(self, sites: Sites, term: int) -> None:
        self._sites, self._ledger, self._clock = sites, sites.ledger, sites.clock
        self._term, self._count = term, count(1)
        self._mark = f":{self._ledger.state.history:x}-"
        self.asked: dict[str, dict[str, list[ShareHold]]] = {}
        """By event and site: the holds of the negotiation that is under way."""
        self._sent: dict[tuple[str, str], api.SetShare] = {}
        """By event and site, until it is answered."""

    def next_version(self) -> api.ShareVersion:
        return self._ledger.state.history, self._term, next(self._count)

    def wanted(self, event: str, site: str, now: LeaseTime) -> list[ShareHold]:
        refused = self._sites.contacts[site].refused
        holds = (*self.needed(event, site, now), *self.asked.get(event, {}).get(site, ()))
        return [hold for hold in holds if hold.id not in refused]

    def needed(self, name: str, site: str, now: LeaseTime) -> list[ShareHold]:
        """By the log. A hold that is needed to its end is left to run out by itself."""
        event = self._ledger.events.open.get(name)
        if (
            event is None
            or event.cancelled_at
            or site not in (split := self._ledger.state.splits[name])
        ):
            return []
        past_s, end_s = self._clock.seconds(now) - LINGER_S, event.end.timestamp()
        return [
            hold
            for hold in split[site].holds
            if min(hold.until_s or NEVER, end_s) >= min(past_s, hold.end_s)
        ]

    def ask(
        self, event: str, contact: SiteContact, limit_w: float, window: ShareWindow, now: LeaseTime
    ) -> ShareHold:
        """Ask a site for one more hold."""
        name = f"{HOLD_PREFIX}{event[:ID_CHARS]}{self._mark}{self._term}-{next(self._count)}"
        request = as_sent(name, contact, limit_w, window, self._clock.seconds(now))
        hold = ShareHold(request, window.due_s, window.end_s, contact.terms.safe_w)
        self.asked.setdefault(event, {}).setdefault(contact.name, []).append(hold)
        self.send(event, contact, now)
        return hold

    def concluded(self, event: str, now: LeaseTime) -> None:
        """The negotiation's outcome is committed, or it has been given up with nothing logged."""
        asked = self.asked.pop(event, {})
        for contact in self._sites.contacts.values():
            # A hold that was never answered may yet arrive, unless a newer version is there first.
            unanswered = any(not contact.holds(event, hold) for hold in asked.get(contact.name, ()))
            if unanswered or self._differs(event, contact, now):
                self.send(event, contact, now)

    def changed(self, event: str, now: LeaseTime) -> None:
        for contact in self._sites.contacts.values():
            if self._differs(event, contact, now):
                self.send(event, contact, now)

    def mend(self, contact: SiteContact, now: LeaseTime) -> bool:
        """Send the shares that a site has otherwise than wanted. False if there were none."""
        events = dict.fromkeys([*self._ledger.events.open, *contact.shares])
        wrong = list(islice((it for it in events if self._differs(it, contact, now)), SENDS_A_POLL))
        for event in wrong:
            self.send(event, contact, now)
        return bool(wrong)

    def unreleased(self, contact: SiteContact, now: LeaseTime) -> list[str]:
        """The events for which a site may still shed, though none of its holds is wanted."""
        held = [event for event, share in contact.shares.items() if share.held]
        if contact.outlook is None:
            held = list(self._ledger.unended_holds(contact.name, self._clock.seconds(now)))
        return [event for event in held if not self.wanted(event, contact.name, now)]

    def is_withdrawn(self, event: str, contact: SiteContact) -> bool:
        """Whether the site's operator has taken it out of this log's event of that id."""
        share, history = contact.shares.get(event), self._ledger.state.history
        return bool(share and share.withdrawn and (share.history or history) >= history)

    def is_from_lost_log(self, event: str, contact: SiteContact) -> bool:
        """Whether the site has holds for that id which an earlier log of this fleet made.

        That log may have promised them, and any share that was sent now would release them.
        """
        held = contact.shares[event].held if event in contact.shares else {}
        return any(self._mark not in hold for hold in held)

    def send(self, event: str, contact: SiteContact, now: LeaseTime) -> None:
        key, holds = (
            (event, contact.name),
            tuple(it.request for it in self.wanted(event, contact.name, now)),
        )
        promised = tuple(hold.id for hold in self.needed(event, contact.name, now))
        if (sent := self._sent.get(key)) is None or (sent.holds, sent.promised) != (
            holds,
            promised,
        ):
            self._sent[key] = api.SetShare(
                self._sites.fleet, contact.name, event, self.next_version(), holds, promised
            )
        request = self._sent[key]

        def answered(share: ShareState, _: LeaseTime) -> None:
            contact.hear_share(event, share)
            if self._sent.get(key) is request:
                del self._sent[key]

        self._sites.ask(request, ShareState, answered, now)

    def _differs(self, event: str, contact: SiteContact, now: LeaseTime) -> bool:
        logged = self._ledger.state.events.get(event)
        if contact.is_skewed and logged and logged.target_w and not logged.cancelled_at:
            return False  # It may be the fleet's calendar that is wrong about what is still needed.
        wanted, calendar_s = self.wanted(event, contact.name, now), self._clock.seconds(now)
        if any(contact.lacks(event, hold, calendar_s) for hold in wanted):
            return True
        held = contact.shares[event].held if event in contact.shares else {}
        if held.keys() <= {hold.id for hold in wanted} or self.is_from_lost_log(event, contact):
            return False
        return logged is not None or now > self._sites.since + ORPHAN_S


def as_sent(
    name: str, contact: SiteContact, limit_w: float, window: ShareWindow, calendar_s: float
) -> api.EventRequest:
    """A window on the site's calendar that surely contains this one on the fleet's."""
    least_s, most_s = contact.ahead_s
    early_s, late_s = min(least_s, 0.0), max(most_s, 0.0)
    start_s = contact.start_s(window)
    if start_s <= calendar_s + NEARLY_S:
        start_s = calendar_s - BEGUN_S
    deadline_s = min(window.due_s - start_s, LONGEST_DEADLINE_S)
    start = datetime.fromtimestamp(window.due_s - deadline_s + early_s, UTC)
    hold_s = window.end_s - window.due_s + late_s - early_s
    name += LIMIT_SUFFIX * window.of_a_limit
    return api.EventRequest(name, deadline_s, hold_s, limit_mw=max(limit_w, 1.0) / 1e6, start=start)
