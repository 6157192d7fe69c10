"""A stand-in for the cluster's book of events, which can shed 20 MW of 38."""

from copy import deepcopy
from datetime import timedelta

from msgspec.structs import replace

from tests.adapters.openadr.grid import now
from tests.api.fakes import NO_LEADER, canned
from wattlease.api import ApiError
from wattlease.ledger.amending import amended, asks_more
from wattlease.ledger.event_views import event_view_at
from wattlease.ledger.records import EventRecord
from wattlease.model import api, views
from wattlease.model.site import Server, Site

SERVERS = tuple(Server(hall, "gpu", hall, "r", "") for hall in ("east", "west", "north"))
SITE = Site("site", (), (), SERVERS, (), (), ())
FEASIBLE_MW = 20
LOAD_MW = 38.0
LEAST_NOTICE = timedelta(seconds=1)
LONGEST_HOLD_S = 7 * 86_400


class Book:
    """Answers requests as a controller does, and takes the calls of a client.

    Records, amendments and views are the product's own. Only admission is made up.
    """

    def __init__(self, calendar=now):
        self.calendar = calendar
        self.records = {}
        self.least_notice = LEAST_NOTICE
        self.feasible_mw = FEASIBLE_MW
        self.changes = []
        self.amendments = []
        self.down = False
        self.caller = "grid"
        self.changes_left = float("inf")

    @property
    def parts(self):
        return {id: self.view(id) for id in self.records}

    @property
    def live(self):
        return [id for id in self.records if self.view(id).state in ("booked", "holding")]

    def view(self, id, listed=False):
        return event_view_at(self.records[id], self.calendar(), acting=False, listed=listed)

    def backup(self):
        return deepcopy(self.records)

    def cancel(self, id, by):
        if id not in self.live:
            return self.view(id)
        record = replace(self.records[id], cancelled_at=self.calendar(), cancelled_by=by)
        return self._change("cancelled", record)

    def __call__(self, request):
        match request:
            case _ if self.down:
                return NO_LEADER
            case api.SubmitEvent(event):
                return self.view(event.id) if event.id in self.records else self._admit(event)
            case api.AmendEvent():
                return self._amend(request)
            case api.CancelEvent(id):
                return self.cancel(id, by=self.caller)
            case api.GetEvent(id) if id in self.records:
                return self.view(id)
            case api.ListEvents(prefix=prefix):
                found = [self.view(id, listed=True) for id in self.records if id.startswith(prefix)]
                return views.Page(found[::-1], len(found))
            case api.GetStatus():
                return replace(canned(request), at=now())
        return canned(request)

    def _is_feasible(self, record, due):
        deep = LOAD_MW - record.target_w / 1e6 > self.feasible_mw
        return not deep and due >= self.calendar() + self.least_notice

    def _admit(self, request):
        baseline_w, at = (request.baseline_mw or LOAD_MW) * 1e6, self.calendar()
        target_w = request.target_w(baseline_w)
        record = EventRecord(request, request.start or at, baseline_w, self.caller, target_w)
        record.asked_at = at
        if record.due <= at or not 0 < request.hold_s <= LONGEST_HOLD_S:
            return api.Problem("invalid", "the deadline has passed, or the hold is too long")
        if self._is_feasible(record, record.due):
            return self._change("accepted", record)
        record.target_w, record.feasible_w = None, self.feasible_mw * 1e6
        return self._change("refused", record)

    def _amend(self, amendment):
        old = self.records[amendment.id]
        if not 0 < (amendment.hold_s or 1) <= LONGEST_HOLD_S or (amendment.within_s or 0) < 0:
            return api.Problem("invalid", "a time is out of range")
        try:
            new = amended(old, amendment, self.caller, self.calendar())
        except api.ProblemError as error:
            return error.problem
        if asks_more(old, new) and not self._is_feasible(new, new.terms[-1].since):
            return views.Amendment(False, self.feasible_mw, "too deep", self.view(amendment.id))
        new.terms[-1] = replace(new.terms[-1], attempt=amendment.attempt)
        only_signs = api.AmendEvent(amendment.id, amendment.revision)
        if replace(amendment, attempt="", may_end=False) == only_signs:
            self.records[amendment.id] = new
            return views.Amendment(True, None, None, self.view(amendment.id))
        self.amendments.append(replace(amendment, attempt=""))
        answer = self._change("amended", new)
        return answer if answer is NO_LEADER else views.Amendment(True, None, None, answer)

    def _change(self, what, record):
        """The last change allowed is made, but its answer is lost."""
        id = record.request.id
        self.records[id] = record
        self.changes.append((what, id.removeprefix("openadr/")))
        self.changes_left -= 1
        return NO_LEADER if self.changes_left == 0 else self.view(id)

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

    async def event(self, id):
        return self._call(api.GetEvent(id))

    async def events(self, **query):
        return self._call(api.ListEvents(**query))

    async def status(self):
        return self._call(api.GetStatus())
