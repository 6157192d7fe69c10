"""Takes each client's request, once a quorum has confirmed that this leader still leads."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from itertools import islice
from traceback import format_exc

import msgspec
import numpy as np

from wattlease.control.decisions import Reply
from wattlease.control.events.views import event_view
from wattlease.control.fleet.views import STATES
from wattlease.control.leader import Leader
from wattlease.control.requests.access import AccessHandler
from wattlease.control.requests.membership import change_members
from wattlease.control.requests.privacy import visible
from wattlease.control.requests.site_changes import change_site
from wattlease.control.requests.status import Reports
from wattlease.control.requests.traces import Traces
from wattlease.ledger import entries
from wattlease.ledger.records import EventRecord
from wattlease.model import api, views
from wattlease.model.api import Caller, Problem, ProblemError
from wattlease.model.timing import LeaseTime
from wattlease.raft import Node

REQUEST_CRASHED = "request crashed"
STATUS_FRESH_S = 0.1
encode = msgspec.json.Encoder().encode


class RequestHandler:
    def __init__(self, leader: Leader, node: Node, name: str) -> None:
        self._leader = leader
        self._node = node
        self._name = name
        self._reports = Reports(leader)
        self._traces = Traces(
            leader.inventory,
            leader.ledger,
            leader.history,
            leader.commitments,
            leader.power_recorder,
        )
        self._access = AccessHandler(
            leader.ledger.state.access,
            leader.decisions.append,
            leader.clock,
            node,
            lambda: leader.inventory.site,
        )
        self._status = -1, 0.0, b""

    def handle(self, request: api.Request, caller: Caller, reply: Reply, now: LeaseTime) -> None:
        with self._errors_answered(request, reply):
            self._access.check(caller)
            if isinstance(request, api.AccessRequest):
                self._access.handle(request, caller.name, reply, now)
            else:
                self._handle(request, caller, reply, now)

    @contextmanager
    def _errors_answered(self, request: api.Request, reply: Reply) -> Iterator[None]:
        try:
            yield
        except ProblemError as error:
            reply(error.problem)
        except Exception:
            # A client would send the same request to each successor, and so cap the whole site.
            # Only its kind is logged, since a job's description may hold secrets.
            kind = type(request).__name__
            self._leader.host.log(REQUEST_CRASHED, request=kind, error=format_exc())
            reply(Problem("unavailable", "the request hit a fault in the controller: see its log"))

    def _handle(self, request: api.Request, caller: Caller, reply: Reply, now: LeaseTime) -> None:
        leader, jobs = self._leader, self._leader.jobs
        actor = caller.name
        match request:
            case api.GetStatus():
                reply(self._status_json(now))
            case api.SubmitEvent(event=event):
                leader.submit(event, actor, reply, now)
            case api.AmendEvent():
                leader.amend(request, actor, reply, now)
            case api.GetLog():
                leader.recent(now)
                jobs.read_log(request, reply)
            case _:
                change, view = self._change(request, now)

                def answer() -> None:
                    with self._errors_answered(request, reply):
                        reply(encode(visible(view(), caller.role)))

                if change is None:
                    answer()
                elif not leader.decisions.append(change, actor, answer):
                    reply(Problem("unavailable", "the log is busy"))

    def _change(
        self, request: api.Request, now: LeaseTime
    ) -> tuple[entries.Change | None, Callable[[], object]]:
        """What a request adds to the log, and how to make its answer after that."""
        jobs = self._leader.jobs
        self._leader.recent(now)
        match request:
            case api.CancelEvent():
                event = self._event(request.id)
                live = not event.closed and event.cancelled_at is None
                cancelled = entries.EventCancelled(request.id) if live else None
                return cancelled, lambda: event_view(event, self._leader.commitments, now)
            case api.SubmitJob():
                return jobs.submission(request), lambda: jobs.submitted(request)
            case api.CancelJob():
                job = jobs.find(request.id)
                return entries.JobCancelled(job.number), lambda: jobs.view(job)
            case api.FinishJob():
                job = jobs.find(request.id)
                if not job.spec.external:
                    raise ProblemError("conflict", f"job {job.id!r} is no other scheduler's")
                return entries.JobFinished(job.number), lambda: jobs.view(job)
            case api.CheckpointJob():
                jobs.checkpoint(job := jobs.find(request.id))
                return entries.Noted("checkpoint asked", job.id), lambda: jobs.view(job)
            case api.MoveJob():
                return jobs.move(request), lambda: jobs.view(jobs.find(request.id))
            case api.DrainNode() | api.DeclareDead():
                server = self._server(request.name)
                change = self._service(request, server, now)
                return change, lambda: self._reports.servers(now).node(server)
            case api.GetSite() | api.ApplySite():
                return change_site(request, self._leader, now)
            case api.AddMember() | api.RemoveMember():
                noted = change_members(request, self._node, self._leader.inventory.site, now)
                return noted, lambda: self._controllers(now)
        return None, lambda: self._read(request, now)

    def _read(self, request: api.Request, now: LeaseTime) -> object:
        leader, reports = self._leader, self._reports
        match request:
            case api.PreviewEvent():
                return reports.preview(request.event, now)
            case api.GetEvent():
                return event_view(self._event(request.id), leader.commitments, now)
            case api.ListEvents():
                return self._events(request, now)
            case api.GetTrace():
                return self._traces.trace(self._event(request.id), now)
            case api.GetOffer():
                return reports.offer(request.hall, now)
            case api.GetPower():
                return self._traces.power(request)
            case api.GetRacks():
                return reports.servers(now).racks(request.hall)
            case api.GetJob():
                return leader.jobs.view(leader.jobs.find(request.id))
            case api.ListJobs():
                return leader.jobs.page(request)
            case api.ReserveStart():
                return leader.reserve(request, now)
            case api.ReportOccupancy():
                return leader.report_occupancy(request, now)
            case api.ListNodes():
                return self._nodes(request, now)
            case api.ListAudit():
                lines = leader.ledger.state.audit
                chosen = islice(reversed(lines), request.offset, request.offset + request.limit)
                return views.Page(list(chosen), len(lines))
        raise ProblemError("invalid", f"{type(request).__name__} is not a read")

    def _status_json(self, now: LeaseTime) -> bytes:
        """Readings may be a moment old, but any change to an event makes a new answer."""
        applied, made_at, _ = self._status
        if applied != self._leader.news or now - made_at > STATUS_FRESH_S:
            status = self._reports.status(self._controllers(now), now)
            self._status = self._leader.news, now, encode(status)
        return self._status[2]

    def _event(self, name: str) -> EventRecord:
        if (event := self._leader.ledger.state.events.get(name)) is None:
            if name in self._leader.commitments:
                raise ProblemError("unavailable", f"event {name!r} is being decided")
            raise ProblemError("not_found", f"there is no event {name!r}")
        return event

    def _events(self, request: api.ListEvents, now: LeaseTime) -> views.Page[views.EventView]:
        events = self._leader.ledger.state.events
        if request.prefix:
            events = {name: it for name, it in events.items() if name.startswith(request.prefix)}
        chosen = islice(reversed(events.values()), request.offset, request.offset + request.limit)
        return views.Page(
            [event_view(event, self._leader.commitments, now) for event in chosen], len(events)
        )

    def _server(self, name: str) -> int:
        if (server := self._leader.inventory.site.index_of.get(name)) is None:
            raise ProblemError("not_found", f"there is no server {name!r}")
        return server

    def _service(
        self, request: api.DrainNode | api.DeclareDead, server: int, now: LeaseTime
    ) -> entries.Change:
        if isinstance(request, api.DrainNode):
            return entries.ServiceChanged(request.name, "drained" if request.drain else None)
        if self._leader.recent(now).responsive[server]:
            raise ProblemError("conflict", f"{request.name} is still reporting: drain it instead")
        return entries.ServiceChanged(request.name, "dead")

    def _nodes(self, request: api.ListNodes, now: LeaseTime) -> views.Page[views.NodeView]:
        inventory, servers = self._leader.inventory, self._reports.servers(now)
        wanted = inventory.within(inventory.scope(request.hall))
        if request.state is not None:
            if request.state not in STATES:
                raise ProblemError("invalid", f"state must be one of {', '.join(STATES)}")
            wanted = wanted & (servers.states == STATES.index(request.state))
        found = np.flatnonzero(wanted)
        chosen = found[request.offset : request.offset + request.limit].tolist()
        return views.Page([servers.node(server) for server in chosen], len(found))

    def _controllers(self, now: LeaseTime) -> list[views.ControllerView]:
        node, patience_s = self._node, 2 * self._leader.inventory.site.timing.election_s
        listed = [views.ControllerView(x.name, x.address, "follower") for x in node.members]
        for view in listed:
            if view.name == self._name:
                view.role = "leader"
            elif now - node.heard_at(view.name) > patience_s:
                view.role = "silent"
        return listed
