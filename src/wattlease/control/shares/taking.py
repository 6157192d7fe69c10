"""Taking a fleet's shares. Each hold passes the site's own gate, as any other event does."""

from collections.abc import Callable
from datetime import datetime, timedelta
from functools import partial

from msgspec.structs import replace

from wattlease.control.leader import Leader
from wattlease.control.shares.era_watch import EraWatch
from wattlease.control.shares.outlook import Outlooks
from wattlease.ledger import entries
from wattlease.ledger.eras import EraChecked
from wattlease.ledger.programmes import OtherProgrammes
from wattlease.ledger.records import EventRecord
from wattlease.ledger.share_views import (
    accepted_holds,
    live_holds,
    share_seconds,
    share_state,
    tie_view,
)
from wattlease.ledger.shares import FleetBounded, FleetTied, ShareSet, ShareWithdrawn
from wattlease.model import api, views
from wattlease.model.api import MAX_NOTICE_S, ProblemError, Reply
from wattlease.model.release import THIS
from wattlease.model.shares import (
    HOLD_PREFIX,
    MAX_LIVE_HOLDS,
    LogPlace,
    ShareQuote,
    ShareSeconds,
    SiteOutlook,
)
from wattlease.model.timing import LeaseTime
from wattlease.replication.calls import BUSY
from wattlease.replication.handler import Reaction, Tenure, encode

MOST_REMEMBERED = 20_000
"""Shares and their holds together. It bounds what a fleet can make each poll cost."""
FURTHEST_START = timedelta(seconds=MAX_NOTICE_S, days=1)
"""A share is logged before its holds are judged. The day is for a fleet's calendar that differs."""
ROUNDING_W = 1e-3
WITHDRAWN = "its operator has withdrawn it"


class ShareDesk:
    def __init__(
        self,
        leader: Leader,
        tenure: Tenure[entries.Change],
        status: Callable[[LeaseTime], views.Status],
        eras: EraWatch,
    ) -> None:
        self._leader, self._tenure, self._status, self._eras = leader, tenure, status, eras
        self._state, self._clock = leader.ledger.state, leader.clock
        self._outlooks = Outlooks(leader, status)

    @property
    def _place(self) -> LogPlace:
        return self._state.history, self._tenure.applied_index()

    def step(
        self, request: api.ShareRequest | api.TieRequest, actor: str, now: LeaseTime
    ) -> Reaction[entries.Change]:
        """For any request but `SetShare`."""
        change: entries.Change | None = None
        match request:
            case api.GetOutlook():
                return None, lambda: self._outlook(request, now)
            case api.QuoteShare():
                return None, lambda: self._quote(request.window, now)
            case api.GetShareSeconds():
                return None, lambda: self._seconds(request)
            case api.TieSite():
                if request.history != self._state.history:
                    raise ProblemError("conflict", "the site has been restored since")
                change = FleetTied(request) if self._state.fleet.takes(request) else None
            case api.BoundFleet():
                change = FleetBounded(request)
            case api.WithdrawShare():
                change = self._withdraw(request.id, actor, now)
        return change, lambda: tie_view(self._state, self._clock.calendar(now))

    def _outlook(self, request: api.GetOutlook, now: LeaseTime) -> SiteOutlook:
        era = self._eras.present(self._state.fleet)
        if era and era == request.checked_era and not self._state.fleet.era.checked:
            self._tenure.append(EraChecked(era), "", lambda: None)
        outlook = self._outlooks.outlook(request, self._place, now)
        return replace(outlook, era=era)

    def _quote(self, window: api.EventRequest, now: LeaseTime) -> ShareQuote:
        """The fleet hears only at its next poll that the site has been withdrawn."""
        if self._state.fleet.names is None:
            return self._outlooks.nothing(WITHDRAWN)
        return self._outlooks.quote(_plain(window), now)

    def _seconds(self, request: api.GetShareSeconds) -> ShareSeconds:
        if not request.era or request.era != self._eras.present(self._state.fleet):
            raise ProblemError("unavailable", "the calendar may have stepped since the last poll")
        return share_seconds(self._state, request)

    def set_share(self, request: api.SetShare, actor: str, reply: Reply, now: LeaseTime) -> None:
        """Log the version and judge a new hold side by side, and answer once both are done."""
        self._check(request, now)
        tie, refused, steps = self._state.fleet, dict[str, ShareQuote](), ["version", "hold"]

        def done(step: str, _: object = None) -> None:
            steps.remove(step)
            if not steps:
                self._release(
                    request.id, actor, now, partial(self._answer, request, refused, reply, now)
                )

        share, is_newer = tie.shares.get(request.id), tie.is_newer(request.id, request.version)
        if is_newer:
            ends = max(map(_end, request.holds), default=None)
            logged = ShareSet(
                request.id, request.version, [hold.id for hold in request.holds], ends
            )
            if not self._tenure.append(logged, actor, partial(done, "version")):
                reply(BUSY)
                return
        else:
            done("version")
        current = is_newer or (share is not None and share.version == request.version)
        if not (current and self._judge_one(request, actor, refused, partial(done, "hold"), now)):
            done("hold")

    def _check(self, request: api.SetShare, now: LeaseTime) -> None:
        share = self._state.fleet.shares.get(request.id)
        self._check_room(request, now)
        for hold in request.holds:
            is_limit = hold.id.startswith(HOLD_PREFIX) and hold.limit_mw and hold == _plain(hold)
            if not (is_limit and hold.start):
                raise ProblemError(
                    "invalid",
                    f"a hold is only a limit on the site, a start and an id like {HOLD_PREFIX}a",
                )
            if abs(hold.start - self._clock.calendar(now)) > FURTHEST_START:
                raise ProblemError("invalid", "a hold's start is more than a year away")
            known = self._state.events.get(hold.id)
            if known and (known.request != hold or share is None or hold.id not in share.holds):
                raise ProblemError("conflict", f"event {hold.id!r} is not this hold")

    def _check_room(self, request: api.SetShare, now: LeaseTime) -> None:
        """A share that the site has can always be released."""
        shares, at = self._state.fleet.shares, self._clock.calendar(now)
        known = shares.get(request.id)
        if known and all(hold.id in known.holds for hold in request.holds):
            return
        if (
            sum(1 + len(it.holds) for it in shares.values() if at < it.kept_until)
            >= MOST_REMEMBERED
        ):
            raise ProblemError("over_limit", f"the site remembers {MOST_REMEMBERED} holds already")

    def _judge_one(
        self,
        request: api.SetShare,
        actor: str,
        refused: dict[str, ShareQuote],
        decided: Callable[..., None],
        now: LeaseTime,
    ) -> bool:
        """Begin on the newest hold that is undecided, if any. The fleet asks again for others."""
        for hold in reversed(request.holds):
            if hold.id in self._state.events:
                continue
            if objection := self._objection(request, hold):
                refused[hold.id] = objection
            elif self._state.awaits_shares and hold.id in request.promised:
                return self._take_back(hold, actor, decided, now)
            else:
                try:
                    self._leader.submit(hold, actor, self._leader.outbox.deferred(decided), now)
                    return True
                except ProblemError as error:
                    if error.problem.code == "unavailable":
                        return False
                    refused[hold.id] = self._outlooks.nothing(error.problem.message)
        return False

    def _objection(self, request: api.SetShare, hold: api.EventRequest) -> ShareQuote | None:
        """What the site's operator has ruled out."""
        share = self._state.fleet.share_for(request.id, request.version, THIS.newest)
        if self._state.fleet.names is None or (share and share.withdrawn_by):
            return self._outlooks.nothing(WITHDRAWN)
        if (
            sum(it.startswith(HOLD_PREFIX) for it in self._leader.ledger.open_events)
            >= MAX_LIVE_HOLDS
        ):
            return self._outlooks.nothing(f"it has {MAX_LIVE_HOLDS} holds already")
        # A share is as long as all its holds together, or a row of them would get round the bound.
        opened = (
            it.due
            for it in accepted_holds(self._state, share)
            if it.cancelled_at is None or it.due < it.end
        )
        begun_s = (
            (_end(hold) - due).total_seconds() for due in opened if hold.start and due <= hold.start
        )
        floor = self._outlooks.operators_floor(max([hold.hold_s, *begun_s]))
        return floor if hold.target_w(0.0) < floor.floor_w - ROUNDING_W else None

    def _take_back(
        self, hold: api.EventRequest, actor: str, decided: Callable[[], None], now: LeaseTime
    ) -> bool:
        """The lost history had promised it, so it is kept even if its deadline has passed."""
        at, baseline_w = self._clock.calendar(now), self._status(now).baseline_mw * 1e6
        event = EventRecord(hold, hold.start or at, baseline_w, actor, fallen_w=0.0, asked_at=at)
        OtherProgrammes(hold, self._leader.commitments.events()).stack(event)
        return self._tenure.append(entries.EventAnswered(event), actor, decided)

    def _release(self, name: str, actor: str, now: LeaseTime, then: Callable[[], None]) -> None:
        """Cancel the holds that the *logged* version does not want, whichever version has asked."""
        share = self._state.fleet.shares.get(name)
        live = (
            hold.request.id for hold in live_holds(self._state, share, self._clock.calendar(now))
        )
        unwanted = [hold for hold in live if share and hold not in share.wanted]
        for hold in unwanted[:-1]:
            self._tenure.append(entries.EventCancelled(hold), actor, lambda: None)
        if not (
            unwanted and self._tenure.append(entries.EventCancelled(unwanted[-1]), actor, then)
        ):
            then()

    def _answer(
        self, request: api.SetShare, refused: dict[str, ShareQuote], reply: Reply, now: LeaseTime
    ) -> None:
        for hold in request.holds:
            if (event := self._state.events.get(hold.id)) and event.target_w is None:
                refused[hold.id] = self._outlooks.quote(hold, max(now, self._leader.view().now))
            elif event and event.cancelled_at:
                refused[hold.id] = self._outlooks.nothing("that hold has been released")
        state = share_state(self._state, request.id, self._place, self._clock.calendar(now))
        reply(encode(replace(state, refused=refused)))

    def _withdraw(self, name: str | None, actor: str, now: LeaseTime) -> ShareWithdrawn:
        shares = self._state.fleet.shares
        if name is not None and name not in shares:
            raise ProblemError("not_found", f"this site has no share of an event {name!r}")
        for share in shares.values() if name is None else [shares[name]]:
            for hold in live_holds(self._state, share, self._clock.calendar(now)):
                if not self._tenure.append(
                    entries.EventCancelled(hold.request.id), actor, lambda: None
                ):
                    raise ProblemError(BUSY.code, BUSY.message)
        return ShareWithdrawn(name)


def _plain(asked: api.EventRequest) -> api.EventRequest:
    """With only the terms that a fleet may state. So it gets no term that events gain later."""
    return api.EventRequest(
        asked.id, asked.deadline_s, asked.hold_s, asked.drop_mw, asked.limit_mw, asked.start
    )


def _end(hold: api.EventRequest) -> datetime:
    if hold.start is None:
        raise ValueError(f"the hold {hold.id!r} has no start")
    return hold.start + timedelta(seconds=hold.deadline_s + hold.hold_s)
