"""A stand-in for the cluster's book of events, which can shed 20 MW of 38."""

from msgspec.structs import replace

from tests.api.fakes import NO_LEADER, canned, event_view
from tests.openadr.grid import now
from wattlease.api import ApiError
from wattlease.model import api, views
from wattlease.model.site import Server, Site

SITE = Site("site", (), (), (Server("a", "gpu", "east", "r", ""),), (), (), ())
FEASIBLE_MW = 20


class Book:
    """Answers requests as a controller does, and takes the calls of a client."""

    def __init__(self, calendar=now):
        self.calendar = calendar
        self.parts = {}
        self.changes = []
        self.down = False
        self.changes_left = float("inf")

    @property
    def live(self):
        return [id for id, part in self.parts.items() if part.state == "holding"]

    def __call__(self, request):
        match request:
            case _ if self.down:
                return NO_LEADER
            case api.SubmitEvent(event):
                return self.parts.get(event.id) or self._admit(event)
            case api.CancelEvent(id):
                return self._change(replace(self.parts[id], state="cancelled", cancelled_by="x"))
            case api.ListEvents(prefix=prefix):
                found = [part for id, part in self.parts.items() if id.startswith(prefix)]
                return views.Page(found[::-1], len(found))
            case api.GetStatus():
                return replace(canned(request), at=now(), events=list(self.parts.values()))
        return canned(request)

    def _admit(self, request):
        part = event_view(request)
        if part.due <= self.calendar():
            return api.Problem("invalid", "the deadline has passed")
        if part.baseline_mw - part.target_mw > FEASIBLE_MW:
            part = replace(part, result="refused", state="refused", feasible_mw=FEASIBLE_MW)
        return self._change(part)

    def _change(self, part):
        """The last change allowed is made, but its answer is lost."""
        self.parts[part.id] = part
        self.changes.append((part.state, part.id.removeprefix("openadr/")))
        self.changes_left -= 1
        return NO_LEADER if self.changes_left == 0 else part

    def _call(self, request):
        answer = self(request)
        if isinstance(answer, api.Problem):
            raise ApiError(answer.code, answer.message)
        return answer

    async def submit_event(self, event):
        return self._call(api.SubmitEvent(event))

    async def cancel_event(self, id):
        return self._call(api.CancelEvent(id))

    async def events(self, **query):
        return self._call(api.ListEvents(**query))

    async def status(self):
        return self._call(api.GetStatus())
