"""The leader's check of each request's token, and its answers about tokens."""

from collections import Counter
from collections.abc import Callable
from datetime import datetime
from typing import Any

import msgspec

from wattlease.model import access, api
from wattlease.model.access import Identity, TokenView
from wattlease.model.api import Caller, ProblemError
from wattlease.model.timing import LeaseTime
from wattlease.raft import Node
from wattlease.replication import access as entries
from wattlease.replication.access import AccessChange
from wattlease.replication.calls import BUSY, RequestCopy
from wattlease.replication.clock import CalendarClock
from wattlease.replication.entries import CommonState

TOKENS_IN_DOUBT = (
    "the log was restored, and the stores have yet to say which tokens were revoked: "
    "start the stores, or make a new token with `wattlease keys token`"
)
AccessPlan = tuple[AccessChange | None, Callable[[], object]]
"""What a request adds to the log, and its answer after that. Another entry may get in first."""


class TokenHandler:
    def __init__(self, state: CommonState, clock: CalendarClock, node: Node) -> None:
        self._state, self._audit, self._clock = state.access, state.audit, clock
        self._node = node
        self._revoking: Counter[str] = Counter()
        """Tokens whose revocation is in the log, not yet applied. Nothing of theirs may follow."""
        self.doubts_all: Callable[[], bool] = bool

    def check(self, caller: Caller) -> None:
        if caller.token and caller.token not in self._state.tokens:
            raise ProblemError("unauthorized", access.UNKNOWN_TOKEN)
        if caller.token in self._revoking:
            raise ProblemError("unavailable", "this token is being revoked")
        if caller.token and (caller.token in self._state.doubted or self.doubts_all()):
            raise ProblemError("unavailable", TOKENS_IN_DOUBT)

    def handle(self, request: api.AccessRequest, copy: RequestCopy[Any], now: LeaseTime) -> None:
        reply, at = copy.reply, self._clock.calendar(now)
        if copy.is_repeat:
            change, view = self._again(request, copy.caller.name, at)
        else:
            change, view = self._plan(request, at)
        revoked = Counter(change.hashes if isinstance(change, entries.TokensRevoked) else ())

        def answer() -> None:
            self._revoking -= revoked
            try:
                reply(msgspec.json.encode(view()))
            except ProblemError as error:
                reply(error.problem)

        if change is None:
            answer()
        elif copy.append(change, answer):
            self._revoking += revoked
        else:
            reply(BUSY)

    def _again(self, request: api.AccessRequest, actor: str, at: datetime) -> AccessPlan:
        """A name may have been given to a new token since."""
        if isinstance(request, api.RevokeToken):
            return None, self._tokens
        if isinstance(request, api.CreateToken) and request.sha256 in self._state.revoked:
            return None, lambda: self._as_created(request, actor)
        return None, self._plan(request, at)[1]

    def _as_created(self, request: api.CreateToken, actor: str) -> TokenView:
        """Only the audit record still knows when a revoked token was made."""
        revoked_at = self._state.revoked[request.sha256]
        deed = actor, f"{request.role} token created", request.name
        times = (x.at for x in self._audit if (x.actor, x.action, x.subject) == deed)
        made_at = max((at for at in times if at <= revoked_at), default=revoked_at)
        return TokenView(request.name, request.role, made_at, actor)

    def _plan(self, request: api.AccessRequest, at: datetime) -> AccessPlan:
        match request:
            case api.CreateToken():
                return self._create(request)
            case api.ListTokens():
                return None, self._tokens
            case api.RevokeToken():
                return self._revoke(request.name)
            case api.SyncTokens():
                return self._sync(request.news)
        raise ProblemError("invalid", "this cluster has no nodes to enrol")

    def _create(self, request: api.CreateToken) -> AccessPlan:
        state, identity = self._state, Identity(request.name, request.role, request.account or "")
        if request.account and request.role != "user":
            raise ProblemError("invalid", "only a token of the role user has an account")

        def view() -> TokenView:
            token = state.tokens.get(request.sha256)
            if token is not None and Identity(token.name, token.role, token.account) == identity:
                return TokenView(*msgspec.structs.astuple(token))
            if state.has_seen(request.sha256):
                raise ProblemError("conflict", "that secret has been used: make a new one")
            raise ProblemError("conflict", f"there is already a token named {request.name!r}")

        if state.has_seen(request.sha256) or state.named(request.name):
            return None, view
        if len(state.tokens) >= access.MAX_TOKENS:
            raise ProblemError("over_limit", f"there are already {access.MAX_TOKENS} tokens")
        return entries.TokenCreated(request.sha256, identity), view

    def _tokens(self) -> list[TokenView]:
        return [TokenView(*msgspec.structs.astuple(it)) for it in self._state.tokens.values()]

    def _revoke(self, name: str) -> AccessPlan:
        """A name that has no token is taken as done, since this may be a repeat."""
        hashes = self._state.named(name)

        def view() -> list[TokenView]:
            if any(sha256 in self._state.tokens for sha256 in hashes):
                why = f"{name!r} is the last operator token: create another first"
                raise ProblemError("conflict", why)
            return self._tokens()

        allowed = hashes and self._state.has_operator(besides=hashes)
        return entries.TokensRevoked(hashes) if allowed else None, view

    def _sync(self, file: access.TokenChanges | None) -> AccessPlan:
        state, members = self._state, tuple(member.name for member in self._node.members)

        def view() -> dict[str, Identity]:
            if not state.has_heard_most(members):
                raise ProblemError("unavailable", "the controllers' tokens are being adopted")
            return {sha256: Identity(it.name, it.role) for sha256, it in state.tokens.items()}

        news = file and state.news_in(file)
        return entries.TokensAdopted(news, members) if news else None, view
