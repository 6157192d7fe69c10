"""A stand-in for the cluster's book of events, which can shed 20 MW of 38."""

from datetime import timedelta

from msgspec.structs import asdict, replace

from tests.adapters.openadr.grid import now
from tests.api.fakes import NO_LEADER, canned, event_view
from wattlease.api import ApiError
from wattlease.model import api, views
from wattlease.model.site import Server, Site

SERVERS = tuple(Server(hall, "gpu", hall, "r", "") for hall in ("east", "west", "north"))
SITE = Site("site", (), (), SERVERS, (), (), ())
FEASIBLE_MW = 20
LOAD_MW = 38.0
LEAST_NOTICE = timedelta(seconds=1)
LONGEST_HOLD_S = 7 * 86_400


class Book:
    """Answers requests as a controller does, and takes the calls of a client."""

    def __init__(self, calendar=now):
        self.calendar = calendar
        self.parts = {}
        self.changes = []
        self.amendments = []
        self.down = False
        self.caller = "grid"
        self.changes_left = float("inf")

    @property
    def live(self):
        return [id for id in self.parts if self.view(id).state in ("booked", "holding")]

    def view(self, id):
        part, at = self.parts[id], self.calendar()
        if part.state in ("refused", "cancelled"):
            return part
        state = "ended" if part.end <= at else "holding" if part.due <= at else "booked"
        return replace(part, state=state)

    def cancel(self, id, by):
        return self._change(
            "cancelled", replace(self.parts[id], state="cancelled", cancelled_by=by)
        )

    def __call__(self, request):
        match request:
            case _ if self.down:
                return NO_LEADER
            case api.SubmitEvent(event):
                return self.parts.get(event.id) or self._admit(event)
            case api.AmendEvent():
                return self._amend(request)
            case api.CancelEvent(id):
                return self.cancel(id, by=self.caller)
            case api.ListEvents(prefix=prefix):
                found = [self.view(id) for id in self.parts if id.startswith(prefix)]
                return views.Page(found[::-1], len(found))
            case api.GetStatus():
                return replace(canned(request), at=now())
        return canned(request)

    def _view(self, request, **changes):
        baseline_mw = request.baseline_mw or LOAD_MW
        target_mw = request.limit_mw or baseline_mw - request.drop_mw
        return event_view(request, baseline_mw=baseline_mw, target_mw=target_mw, **changes)

    def _admit(self, request):
        part = self._view(request)
        if part.due <= self.calendar() or request.hold_s > LONGEST_HOLD_S:
            return api.Problem("invalid", "the deadline has passed, or the hold is too long")
        if LOAD_MW - part.target_mw > FEASIBLE_MW or part.due < self.calendar() + LEAST_NOTICE:
            part = replace(part, result="refused", state="refused", feasible_mw=FEASIBLE_MW)
        return self._change(part.result, part)

    def _amend(self, amendment):
        old = self.view(amendment.id)
        moves = amendment.start or amendment.deadline_s
        if amendment.revision != old.revision + 1 or old.id not in self.live:
            return api.Problem("conflict", "that is not the next revision of a live event")
        if (moves and old.state != "booked") or (amendment.hold_s or 0) > LONGEST_HOLD_S:
            return api.Problem("invalid", "the window is open, or the hold is too long")
        terms = {key: value for key, value in asdict(amendment).items() if value is not None}
        if amendment.drop_mw or amendment.limit_mw:
            terms |= {"drop_mw": amendment.drop_mw, "limit_mw": amendment.limit_mw}
        request = replace(
            old.request, **{key: terms[key] for key in terms.keys() & asdict(old.request)}
        )
        new = self._view(request, revision=amendment.revision)
        if LOAD_MW - new.target_mw > FEASIBLE_MW:
            return views.Amendment(False, FEASIBLE_MW, "too deep", old)
        self.amendments.append(amendment)
        answer = self._change("amended", new)
        return answer if answer is NO_LEADER else views.Amendment(True, None, None, answer)

    def _change(self, what, part):
        """The last change allowed is made, but its answer is lost."""
        self.parts[part.id] = part
        self.changes.append((what, part.id.removeprefix("openadr/")))
        self.changes_left -= 1
        return NO_LEADER if self.changes_left == 0 else self.view(part.id)

    def _call(self, request):
        answer = self(request)
        if isinstance(answer, api.Problem):
            raise ApiError(answer.code, answer.message)
        return answer

    async def submit_event(self, event):
        return self._call(api.SubmitEvent(event))

    async def amend_event(self, amendment):
        return self._call(amendment)

    async def cancel_event(self, id):
        return self._call(api.CancelEvent(id))

    async def events(self, **query):
        return self._call(api.ListEvents(**query))

    async def status(self):
        return self._call(api.GetStatus())
