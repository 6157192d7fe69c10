"""The two routes for a node that has no keys yet."""

from collections.abc import Callable
from functools import partial

import msgspec
from aiohttp import web

from wattlease.api.errors import ApiError
from wattlease.api.gateway import ControllerPort, answered, bearer
from wattlease.api.limits import GuessLimiter, Line, RateLimit
from wattlease.api.parsing import MAX_MESSAGE, read_body
from wattlease.api.routes import AUTHORITY_PATH, ENROL_PATH
from wattlease.model.api import Enrol
from wattlease.security.enrolment import Application, is_outdated
from wattlease.security.tokens import hashed

APPLICATION_BYTES = 2048
OUTDATED = "a rotation has ended that enrolment token: make a new one with the newest ca.pem"


def add_routes(
    app: web.Application, controller: ControllerPort, limit: RateLimit, clock: Callable[[], float]
) -> None:
    app.router.add_get(AUTHORITY_PATH, partial(_authority, controller))
    app.router.add_post(ENROL_PATH, _Enrolments(controller, limit, clock).enrol)


async def _authority(controller: ControllerPort, _: web.Request) -> web.Response:
    return web.Response(body=controller.authority, content_type="application/x-pem-file")


class _Enrolments:
    def __init__(
        self, controller: ControllerPort, limit: RateLimit, clock: Callable[[], float]
    ) -> None:
        self._controller = controller
        self._guesses = GuessLimiter(clock)
        self._known, self._unknown = Line("change", limit, clock), Line("change", limit, clock)

    async def enrol(self, http: web.Request) -> web.Response:
        """A token that is unknown here may only be too new, so the leader is asked even so."""
        sha256 = hashed(token := bearer(http))
        known = sha256 in self._controller.access.enrolments
        self._guesses.admit(http.remote or "", is_guess=not known)
        application = _parse(await read_body(http, APPLICATION_BYTES))
        request = Enrol(sha256, application.name, hashed(application.claim))
        if known:
            self._require_current(token)
        async with (self._known if known else self._unknown).place():
            welcome = answered(await self._controller.enrol(request))
        self._require_current(token)  # A rotation may have begun meanwhile.
        return web.Response(body=welcome, content_type="application/json")

    def _require_current(self, token: str) -> None:
        """A controller gets a rotation's keys and its authority together."""
        if is_outdated(token, self._controller.authority):
            raise ApiError("unauthorized", OUTDATED)


def _parse(body: bytes) -> Application:
    try:
        return msgspec.json.decode(body, type=Application)
    except (msgspec.DecodeError, UnicodeError) as error:
        raise ApiError("invalid", str(error)[:MAX_MESSAGE]) from error
