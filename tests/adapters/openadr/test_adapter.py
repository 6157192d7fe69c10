"""The adapter between openleadr's server and scripted controllers, over real TLS on both sides."""

import asyncio
import ssl
from contextlib import asynccontextmanager, closing

import pytest
import trustme
from aiohttp import web
from openleadr import objects

from tests.adapters.openadr.book import SITE, Book
from tests.adapters.openadr.grid import Grid, event, now, signal, until
from tests.api.fakes import FakeCluster
from wattlease.adapters.openadr.adapter import OpenAdrAdapter
from wattlease.adapters.openadr.exchange import NoReplyError, tls_context
from wattlease.adapters.openadr.session import VtnSession
from wattlease.adapters.openadr.settings import OpenAdrSettings
from wattlease.adapters.openadr.telemetry import Telemetry
from wattlease.api import AsyncClient
from wattlease.system.logs import Log

pytestmark = pytest.mark.filterwarnings("ignore::aiohttp.web.NotAppKeyWarning", "ignore:DSA")


@pytest.fixture
def book():
    return Book()


@pytest.fixture
def grid(tmp_path, request):
    return Grid(tmp_path, **getattr(request, "param", {}))


@pytest.fixture
def adapter(tmp_path, grid, book):
    @asynccontextmanager
    async def running():
        async with AsyncClient(cluster.profile("grid"), timeout_s=0.5) as client:
            task = asyncio.create_task(
                OpenAdrAdapter(SITE, OpenAdrSettings(**grid.settings), client, Log("t")).run()
            )
            try:
                yield
            finally:
                task.cancel()
                await asyncio.wait([task])

    with closing(FakeCluster(tmp_path)) as cluster:
        cluster.answer(book)
        yield running


def drop(id, kw):
    return event(id, signal([kw], now()), ramp_s=120)


def test_events_answers_and_reports(grid, adapter, book):
    async def story():
        async with grid, adapter():
            assert await grid.send(drop("e", 6000)) == "optIn"
            assert book.parts["openadr/e/0/1of1"].request.deadline_s == 120
            assert await grid.send(drop("huge", 30_000)) == "optOut"
            assert await grid.change(drop("e", 30_000), 1) == "optOut"
            assert book.live == ["openadr/e/0/1of1"]
            assert await grid.next_reading("power") == 31.9e6
            assert await grid.next_reading("offer_10s") == 22e6
            assert await grid.cancel("e") == "optIn"
            assert book.live == []

    asyncio.run(story())


def test_a_restarted_adapter_repeats_its_answer_and_catches_up(grid, adapter, book):
    async def story():
        async with grid:
            async with adapter():
                assert await grid.send(drop("kept", 6000)) == "optIn"
                assert await grid.send(drop("dropped", 1000)) == "optIn"
            again, cancelled = grid.next_answer("kept"), grid.cancel("dropped")
            async with adapter():
                assert (await again, await cancelled) == ("optIn", "optIn")
        assert book.changes[2:] == [("cancelled", "dropped/0/1of1")]

    asyncio.run(story())


def test_an_outage_of_the_cluster_is_no_reason_to_opt_out(grid, adapter, book):
    async def story():
        async with grid, adapter():
            await grid.next_reading("power")
            book.down = True
            answer = grid.send(drop("e", 6000))
            await asyncio.sleep(2)
            assert grid.answers["e"] == []
            book.down = False
            assert await answer == "optIn"
            assert await grid.next_reading("power") == 31.9e6

    asyncio.run(story())


def test_it_registers_again_with_a_server_that_has_forgotten_it(grid, adapter, book):
    async def story():
        async with adapter():
            async with grid:
                assert await grid.send(drop("before", 6000)) == "optIn"
            async with grid:
                await until(lambda: grid.registrations == 2)
                assert await grid.send(drop("after", 1000)) == "optIn"
                assert await grid.next_reading("power") == 31.9e6
        assert book.live == ["openadr/after/0/1of1"]

    asyncio.run(story())


@pytest.mark.parametrize(
    ("grid", "cipher"),
    [
        ({"key_type": trustme.KeyType.RSA}, "AES128-SHA256"),
        ({"key_type": trustme.KeyType.ECDSA}, "ECDHE-ECDSA-AES128-SHA256"),
    ],
    indirect=["grid"],
)
def test_a_server_may_offer_only_one_of_the_profiles_cipher_suites(grid, adapter, cipher):
    async def story():
        grid.ciphers = cipher
        async with grid, adapter():
            assert await grid.send(drop("e", 6000)) == "optIn"

    asyncio.run(story())


@pytest.mark.parametrize("fault", ["error", "empty", "silence"])
def test_events_are_taken_while_the_report_service_fails_and_reports_resume(grid, adapter, fault):
    async def story():
        mended = asyncio.Event()

        async def broken():
            if fault == "silence":
                await mended.wait()
            return web.Response(status=200 if fault == "empty" else 500)

        grid.report_fault = broken
        async with grid, adapter():
            assert await grid.send(drop("e", 6000)) == "optIn"
            grid.report_fault = None
            mended.set()
            assert await grid.next_reading("power") == 31.9e6
        assert grid.registrations == 1

    asyncio.run(story())


def test_an_opt_out_tells_the_grid_why(grid, adapter):
    async def story():
        responses = []
        async with grid, adapter():
            handlers = grid.server.services["event_service"].handlers
            record = handlers["oadrCreatedEvent"]
            handlers["oadrCreatedEvent"] = lambda payload: (
                responses.extend(payload["event_responses"]) or record(payload)
            )
            other = objects.Target(group_id="R&amp;D")
            assert await grid.send(event("e", signal([1], now()), target=other)) == "optOut"
        assert responses[0]["response_code"] == 462
        assert responses[0]["response_description"] == "it is for groupID R&D, not for this site"

    asyncio.run(story())


@pytest.mark.parametrize("grid", [{"below_a_root": True}], indirect=True)
def test_the_grids_authority_may_be_below_a_root(grid):
    context = tls_context(OpenAdrSettings(**grid.settings))
    server = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server.load_cert_chain(grid.files["vtn.pem"], grid.files["vtn.key"])

    async def story():
        hang_up = lambda _, writer: writer.close()  # noqa: E731
        async with await asyncio.start_server(hang_up, "127.0.0.1", 0, ssl=server) as listening:
            _, writer = await asyncio.open_connection(
                *listening.sockets[0].getsockname(), ssl=context
            )
            writer.close()
            return writer.get_extra_info("peercert")

    assert asyncio.run(story())


@pytest.mark.parametrize("wrong", ["cert_file", "ca_file", "vtn_fingerprint"])
def test_each_side_must_prove_who_it_is(grid, book, tmp_path, wrong):
    other, path = trustme.CA(), tmp_path / "other.pem"
    other.issue_cert("ven.example").private_key_and_cert_chain_pem.write_to_path(path)
    changes = {
        "cert_file": {"cert_file": str(path), "key_file": str(path), "sign_messages": False},
        "ca_file": {"ca_file": str(path)},
        "vtn_fingerprint": {"vtn_fingerprint": "00:" * 9 + "00"},
    }

    async def story():
        session = VtnSession(
            OpenAdrSettings(**grid.settings | changes[wrong]), Telemetry(book), Log("t")
        )
        async with grid:
            with pytest.raises(NoReplyError):
                await session.open()
            await session.close()

    asyncio.run(story())
