"""Servers that are valid and not openleadr's, through restarts of either side."""

# ruff: noqa: F811

import asyncio
import ssl
from contextlib import asynccontextmanager
from xml.etree.ElementTree import fromstring

import pytest
from aiohttp import web
from lxml import etree
from openleadr.messaging import validate_xml_schema

from tests.adapters.openadr.grid import VEN, now, seconds, until
from tests.adapters.openadr.messages import ei, event, interval, oadr, pyld, signal
from tests.adapters.openadr.test_adapter import adapter, book, drop, grid, pytestmark  # noqa: F401
from wattlease.adapters.openadr import adapter as adapter_module
from wattlease.adapters.openadr.elements import find_all, kind, text_at


def response(code=200):
    return ei.eiResponse(ei.responseCode(str(code)), pyld.requestID("r"))


class StrictServer:
    """It takes a registration only with the id that it holds, or with none if it holds none."""

    def __init__(self, grid):
        self.grid, self.registration, self.next_id = grid, None, "reg"
        self.encoding, self.delay_s, self.tells_id = "UTF-8", 0, False
        self.events, self.waiting, self.answers, self.registrations = [], [], [], 0

    @asynccontextmanager
    async def running(self):
        self.grid.changes["vtn_fingerprint"] = None
        tls, app = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), web.Application()
        tls.load_cert_chain(self.grid.files["vtn.pem"], self.grid.files["vtn.key"])
        app.router.add_post("/{path:.*}", self._serve)
        runner = web.AppRunner(app, shutdown_timeout=0.1)
        await runner.setup()
        host, port = self.grid.address.split(":")
        await web.TCPSite(runner, host, int(port), ssl_context=tls).start()
        try:
            yield
        finally:
            await runner.cleanup()

    async def sends(self, id):
        begin = now() + seconds(3600)
        self.events.append(event(begin, "PT1H", signal(interval(1000)), id=id, issued=now()))
        self.waiting.append(self._listing())
        await until(lambda: (id, "optIn") in self.answers)

    async def _serve(self, request):
        content = await request.read()
        validate_xml_schema(content)
        (asked,) = find_all(fromstring(content), "oadrSignedObject/*")
        await asyncio.sleep(self.delay_s * (kind(asked) == "oadrCreatePartyRegistration"))
        reply = self._reply(asked)
        if isinstance(reply, int):
            return web.Response(status=reply)
        payload = oadr.oadrPayload(oadr.oadrSignedObject(reply))
        return web.Response(body=etree.tostring(payload, encoding=self.encoding))

    def _reply(self, asked):
        match kind(asked):
            case "oadrQueryRegistration":
                return self._registered(200, self.tells_id)
            case "oadrCreatePartyRegistration":
                if (text_at(asked, "registrationID") or None) != self.registration:
                    return self._registered(452, False)
                self.registration, self.registrations = self.next_id, self.registrations + 1
                return self._registered(200, True)
            case _ if self.registration is None:
                return 403
            case "oadrCanceledPartyRegistration":
                assert text_at(asked, "registrationID") == self.registration
                self.registration = None
            case "oadrRequestEvent":
                return self._listing()
            case "oadrPoll":
                return self.waiting.pop() if self.waiting else oadr.oadrResponse(response())
            case "oadrCreatedEvent":
                (said,) = find_all(asked, "*/eventResponses/eventResponse")
                self.answers.append((text_at(said, "*/eventID"), text_at(said, "optType")))
        return 200

    def _registered(self, code, with_id):
        transport = oadr.oadrTransport(oadr.oadrTransportName("simpleHttp"))
        profile = oadr.oadrProfile(oadr.oadrProfileName("2.0b"), oadr.oadrTransports(transport))
        ids = [ei.registrationID(self.registration)] if with_id and self.registration else []
        return oadr.oadrCreatedPartyRegistration(
            response(code), *ids, ei.venID(VEN), ei.vtnID("VTN"), oadr.oadrProfiles(profile)
        )

    def _listing(self):
        events = (etree.fromstring(etree.tostring(each)) for each in self.events)
        return oadr.oadrDistributeEvent(pyld.requestID("1.2.3"), ei.vtnID("VTN"), *events)


@pytest.fixture
def server(grid, monkeypatch):
    monkeypatch.setattr(adapter_module, "REGISTER_S", 0.1)
    monkeypatch.setattr(adapter_module, "FORGOTTEN_S", 0.5)
    return StrictServer(grid)


@pytest.mark.parametrize(
    "habit",
    [{"next_id": "1.2.3"}, {"next_id": "0"}, {"encoding": "ISO-8859-1"}, {"encoding": "UTF-16"}],
    ids=str,
)
def test_any_valid_id_and_encoding_is_taken(server, adapter, habit):
    async def story():
        vars(server).update(habit)
        async with server.running(), adapter():
            await server.sends("délestage")
            server.waiting.append(oadr.oadrRequestReregistration(ei.venID(VEN)))
            await until(lambda: server.registrations == 2)

    asyncio.run(story())


def test_a_server_may_take_five_seconds(server, adapter):
    async def story():
        server.delay_s = 5
        async with server.running(), adapter():
            await server.sends("e")
        assert server.registrations == 1

    asyncio.run(story())


@pytest.mark.parametrize("tells_id", [False, True])
def test_a_restarted_adapter_is_served_under_its_old_registration(server, adapter, book, tells_id):
    async def story():
        server.tells_id = tells_id
        async with server.running():
            for id in ("before", "after"):
                async with adapter():
                    await server.sends(id)
        assert len(book.live) == 2 and server.registrations == 1 + tells_id

    asyncio.run(story())


@pytest.mark.parametrize("says_so", [False, True])
def test_it_registers_anew_once_the_server_has_dropped_it(server, adapter, book, says_so):
    async def story():
        async with server.running(), adapter():
            await server.sends("before")
            if says_so:
                names = pyld.requestID("007"), ei.registrationID("reg"), ei.venID(VEN)
                server.waiting.append(oadr.oadrCancelPartyRegistration(*names))
            else:
                server.registration = None
            await until(lambda: server.registrations == 2)
            await server.sends("after")
        assert len(book.live) == 2

    asyncio.run(story())


def test_events_hold_on_a_server_that_delivers_them_one_by_one(grid, adapter, book):
    async def story():
        waiting, answers = [], []
        async with grid, adapter():
            grid.server.add_handler("on_poll", lambda ven_id: waiting.pop() if waiting else None)
            grid.server.add_handler("on_created_event", lambda **said: answers.append(said))
            for count, id in enumerate("abc", start=1):
                waiting.append(drop(id, 1000))
                await until(lambda count=count: len(answers) == count)
        assert {said["opt_type"] for said in answers} == {"optIn"} and len(book.live) == 3

    asyncio.run(story())
