"""The HTTPS server that every controller runs."""

import asyncio
import logging
import re
import ssl
import time
from collections.abc import AsyncIterator, Callable, Mapping
from functools import cache, partial
from typing import cast

import msgspec
from aiohttp import web
from aiohttp.http import HttpProcessingError
from aiohttp.typedefs import Handler

from wattlease.api import enrolment, openapi, page
from wattlease.api.errors import HTTP_STATUS, ApiError, Error, LaneBusyError
from wattlease.api.gateway import CALLER, CONFIRMED, GATEWAY, ControllerPort, Gateway, HealthPort
from wattlease.api.limits import (
    LIMITS,
    MAX_BODY_BYTES,
    BodyLimits,
    RateLimit,
    TurnLimiter,
)
from wattlease.api.metrics import Metrics
from wattlease.api.parsing import parse, read_body
from wattlease.api.routes import LEADER_HEADER, ROUTES, TIME_HEADER, Route
from wattlease.model.access import Identity
from wattlease.model.lanes import Lane
from wattlease.model.members import waiting_in_words
from wattlease.system import clock

_log = logging.getLogger(__name__)
_HEADERS = {"Cache-Control": "no-store", "X-Content-Type-Options": "nosniff"}


def _is_our_fault(record: logging.LogRecord) -> bool:
    # Anyone can send bytes that are not HTTP, and must not be able to fill the log that way.
    return not (record.exc_info and isinstance(record.exc_info[1], HttpProcessingError))


_log.addFilter(_is_our_fault)


async def serve(
    controller: ControllerPort,
    address: str,
    tls: ssl.SSLContext,
    limits: Mapping[Lane, RateLimit] = LIMITS,
) -> web.AppRunner:
    """Listen on HOST:PORT until the runner's `cleanup` is called."""
    app = build_app(controller, limits)
    runner = web.AppRunner(
        app, access_log=None, auto_decompress=False, logger=_log, shutdown_timeout=1.0
    )
    connections = app[GATEWAY].connections
    app.on_shutdown.append(lambda _: connections.close())
    await runner.setup()
    try:
        await connections.listen(cast(web.Server, runner.server), address, tls)
    except OSError:
        await runner.cleanup()
        raise
    return runner


def build_app(controller: ControllerPort, limits: Mapping[Lane, RateLimit]) -> web.Application:
    metrics = Metrics(controller)
    front = _Front(controller, metrics)
    app = web.Application(middlewares=[front.around], client_max_size=MAX_BODY_BYTES)
    app[GATEWAY] = Gateway(controller, limits, time.monotonic)
    app.cleanup_ctx.append(_watch_for_stalls)
    bodies = BodyLimits(lambda: controller.site)
    for route in ROUTES:
        # aiohttp's own pattern for a path segment leaves out braces, which an id may hold.
        path = re.sub(r"\{(\w+)\}", r"{\1:[^/]+}", route.path)
        most_bytes = partial(bodies.most_bytes, route.request)
        app.router.add_route(route.method, path, partial(_answer, route, most_bytes))
    app.router.add_get("/v1/whoami", _whoami)
    app.router.add_get("/liveness", partial(_liveness, controller.health))
    app.router.add_get("/readiness", partial(_readiness, controller.health))
    app.router.add_get("/metrics", metrics.scrape)
    app.router.add_get("/openapi.json", _description)
    page.add_routes(app, controller)
    enrolment.add_routes(app, controller, limits["change"], time.monotonic)
    return app


async def _watch_for_stalls(app: web.Application) -> AsyncIterator[None]:
    task = asyncio.create_task(app[GATEWAY].stalls.run())
    yield
    task.cancel()


class _Front:
    """Renders every error in one form, and adds what each answer carries."""

    def __init__(self, controller: ControllerPort, metrics: Metrics) -> None:
        self._api_of: dict[str | None, str] = {
            node.name: node.api for node in controller.site.controllers
        }
        self._health, self._calendar_s = controller.health, controller.calendar_s
        self._metrics = metrics
        self._cheap_answers = TurnLimiter()

    @web.middleware
    async def around(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        try:
            response = await handler(request)
        except Exception as error:
            response = _render(request, error)
        for key, value in _HEADERS.items():
            response.headers.setdefault(key, value)
        self._metrics.count(response.status)
        if CALLER in request and not request.app[GATEWAY].connections.is_kept(request.protocol):
            response.force_close()
        response.headers[TIME_HEADER] = f"{self._calendar_s():.3f}"
        if CONFIRMED in request and (leader := self._api_of.get(self._health().leader)):
            response.headers[LEADER_HEADER] = leader
        if CALLER not in request or response.status in (403, 429):
            # These passed no lane's limiter, and a flood of them would fill the loop as well.
            await self._cheap_answers.enter()
        return response


def _render(http: web.Request, error: Exception) -> web.Response:
    match error:
        case ApiError():
            response = _json(Error(error.code, error.message), HTTP_STATUS[error.code])
        case web.HTTPNotFound():
            response = _json(Error("not_found", "no such path: see /openapi.json"), 404)
        case web.HTTPMethodNotAllowed():
            allowed = ", ".join(sorted(error.allowed_methods))
            response = _json(Error("invalid", f"this path takes {allowed}"), 405)
            response.headers["Allow"] = allowed
        case web.HTTPException():
            raise error
        case _:
            _log.error("%s %r failed", http.method, http.raw_path, exc_info=error)
            response = _json(Error("internal", "the controller failed: see its log"), 500)
    if response.status == 401:
        response.headers["WWW-Authenticate"] = "Bearer"
    if response.status == 429 or isinstance(error, LaneBusyError):
        response.headers["Retry-After"] = "1"
    return response


async def _answer(route: Route, most_bytes: Callable[[], int], http: web.Request) -> web.Response:
    gateway, read_at = http.app[GATEWAY], clock.now()
    async with gateway.admit(http, route) as caller:
        body = await read_body(http, most_bytes()) if route.has_body else b""
        request = parse(route, http.match_info, http.query.items(), body)
        if route.changes:
            caller = gateway.calling(caller, request, http, read_at)
        return _ready_json(await gateway.forward(request, caller))


async def _whoami(http: web.Request) -> web.Response:
    caller = await http.app[GATEWAY].caller(http, confirm=True)
    return _json(Identity(caller.name, caller.role))


async def _liveness(health: Callable[[], HealthPort], _: web.Request) -> web.Response:
    return _json({"alive": True, "leader": health().leader})


async def _readiness(health: Callable[[], HealthPort], _: web.Request) -> web.Response:
    now = health()
    if not now.ready:
        waiting = waiting_in_words(now.waiting_for) if now.waiting_for else None
        why = now.fault or waiting or f"this controller is {now.role}"
        raise ApiError("unavailable", f"not ready: {why}")
    return _json({"ready": True, "role": now.role})


async def _description(_: web.Request) -> web.Response:
    return _ready_json(_described())


@cache
def _described() -> bytes:
    return msgspec.json.encode(openapi.describe())


def _json(value: object, status: int = 200) -> web.Response:
    return _ready_json(msgspec.json.encode(value), status)


def _ready_json(body: bytes, status: int = 200) -> web.Response:
    return web.Response(body=body, status=status, content_type="application/json")
