"""The leader's answers about enrolment tokens, with which a site's nodes fetch their keys."""

from datetime import datetime, timedelta
from itertools import islice

import msgspec

from wattlease.ledger.records import State
from wattlease.model import access, api
from wattlease.model.access import ID_DIGITS, EnrolledNode, EnrolmentView
from wattlease.model.api import ProblemError
from wattlease.model.frequency import frequency_table
from wattlease.model.site import Site
from wattlease.model.views import Page
from wattlease.raft import Node
from wattlease.replication import access as entries
from wattlease.replication.access import REPEAT_GRACE, EnrolmentRecord
from wattlease.replication.clock import CalendarClock
from wattlease.replication.tokens import AccessPlan, TokenHandler

WAITING_SHOWN = 10


class EnrolmentHandler(TokenHandler):
    def __init__(self, state: State, clock: CalendarClock, node: Node, site: Site) -> None:
        super().__init__(state, clock, node)
        self._site = site

    def _plan(self, request: api.AccessRequest, at: datetime) -> AccessPlan:
        match request:
            case api.CreateEnrolment():
                return self._open(request, at)
            case api.ListEnrolments():
                return None, lambda: self._enrolments(request)
            case api.RevokeEnrolment():
                sha256, record = self._enrolment(request.id)
                return entries.EnrolmentRevoked(sha256), lambda: _view(sha256, record)
            case api.Enrol():
                return self._enrol(request, at)
        return super()._plan(request, at)

    def _open(self, request: api.CreateEnrolment, at: datetime) -> AccessPlan:
        state, sha256, most = self._state, request.sha256, access.MAX_ENROLMENT_NAMES
        for name in request.names:
            self._role(name)
        crowded = state.enrolment_names + len(request.names) > most
        if crowded and state.good_names(at) + len(request.names) > most:
            why = f"enrolment tokens may name {most} nodes in all: revoke some, or let them expire"
            raise ProblemError("over_limit", why)
        expires_at = at + timedelta(seconds=request.valid_s)
        opened = entries.EnrolmentOpened(sha256, request.names, expires_at, crowded)
        return opened, lambda: _view(sha256, state.enrolments[sha256])

    def _enrolments(self, request: api.ListEnrolments) -> Page[EnrolmentView]:
        found = self._state.enrolments
        chosen = islice(reversed(found.items()), request.offset, request.offset + request.limit)
        return Page([_view(*each) for each in chosen], len(found))

    def _enrolment(self, id: str) -> tuple[str, EnrolmentRecord]:
        for sha256, record in self._state.enrolments.items():
            if sha256[:ID_DIGITS] == id:
                return sha256, record
        raise ProblemError("not_found", f"there is no enrolment token {id!r}")

    def _enrol(self, request: api.Enrol, at: datetime) -> AccessPlan:
        name = request.name

        def view() -> EnrolledNode:
            if self._claim(request, at) != request.claim:
                raise ProblemError("conflict", f"that token has been used for {name}")
            return self._admission(name)

        if self._claim(request, at):
            return None, view
        self._role(name)
        return entries.NodeEnrolled(request.sha256, name, request.claim), view

    def _claim(self, request: api.Enrol, at: datetime) -> str:
        """The claim with which this node has enrolled, if it has. Raises if the token is bad."""
        record = self._state.enrolments.get(request.sha256)
        if record is None:
            raise ProblemError("unauthorized", access.UNKNOWN_TOKEN)
        claim = record.claims.get(request.name)
        grace = REPEAT_GRACE if claim == request.claim else timedelta()
        if record.revoked or at >= record.expires_at + grace:
            how = "was revoked" if record.revoked else "has expired"
            raise ProblemError("unauthorized", f"that enrolment token {how}")
        if claim is None:
            raise ProblemError("unauthorized", f"that enrolment token is not for {request.name}")
        return claim

    def _role(self, name: str) -> access.NodeRole:
        site = self._site
        if name in site.index_of:
            return "agent"
        if any(relay.name == name for relay in site.relays):
            return "relay"
        if any(store.name == name for store in site.stores):
            return "store"
        raise ProblemError("not_found", f"the site has no server, relay or store named {name!r}")

    def _admission(self, name: str) -> EnrolledNode:
        role = self._role(name)
        site = self._site.part_for(name) if role == "agent" else self._site
        sections = {
            key: site.sections[key] for key in access.SECTIONS_OF[role] if key in site.sections
        }
        if frequency := frequency_table(site):
            # Only relays read it, and it names some that a server's part of the site lacks.
            others = {key: x for key, x in site.sections["devices"].items() if key != "frequency"}
            sections["devices"] = others if role == "agent" else {"frequency": frequency}
        return EnrolledNode(role, msgspec.structs.replace(site, sections=sections))


def _view(sha256: str, record: EnrolmentRecord) -> EnrolmentView:
    waiting = [name for name, claim in record.claims.items() if not claim]
    return EnrolmentView(
        id=sha256[:ID_DIGITS],
        expires_at=record.expires_at,
        created_by=record.created_by,
        nodes=len(record.claims),
        enrolled=len(record.claims) - len(waiting),
        waiting=waiting[:WAITING_SHOWN],
        revoked=record.revoked,
    )
