"""Requests for reports, on a clock that jumps to the next timer."""

import asyncio
from datetime import UTC, datetime, timedelta
from types import SimpleNamespace
from xml.etree.ElementTree import fromstring

import pytest
from lxml import etree
from openleadr.messaging import create_message, validate_xml_schema

from tests.adapters.openadr.messages import configured, ei, oadr, pyld, xcal
from tests.api.fakes import NOON
from wattlease.adapters.openadr import subscriptions
from wattlease.adapters.openadr.elements import find_all, kind, text_at
from wattlease.adapters.openadr.reporting import Reporter
from wattlease.system.logs import Log


class JumpingLoop(asyncio.SelectorEventLoop):
    at = 0.0

    def __init__(self):
        super().__init__()
        self._selector.select = self._jump

    def _jump(self, timeout):
        self.at += timeout
        return []

    def time(self):
        return self.at


class Server:
    """It stands in for the transport, and keeps each message as the schema accepts it."""

    reports = ()

    def __init__(self):
        self.heard, self.replies = [], {}

    def add_report(self, *_, **__):
        pass

    async def ask(self, _, message_kind, **fields):
        xml = create_message(message_kind, ven_id="v", disable_signature=True, **fields).encode()
        validate_xml_schema(xml)
        (message,) = find_all(fromstring(xml), "oadrSignedObject/*")
        self.heard.append((round(asyncio.get_running_loop().time()), message))
        return self.replies.get(message_kind, fromstring("<oadrResponse/>"))

    tell = ask

    def said(self, message_kind):
        return [message for _, message in self.heard if kind(message) == message_kind]

    def served(self, id):
        """When each report came, and its points."""
        return [
            (at_s, [node.text for node in find_all(message, "oadrReport/intervals/*/*/rID")])
            for at_s, message in self.heard
            if text_at(message, "oadrReport/reportRequestID") == id
        ]


def request(id, sample_s, report_s, point, report="wattlease"):
    terms = ei.reportSpecifier(
        ei.reportSpecifierID(report),
        xcal.granularity(xcal.duration(f"PT{sample_s}S")),
        ei.reportBackDuration(xcal.duration(f"PT{report_s}S")),
        ei.specifierPayload(ei.rID(point)),
    )
    return oadr.oadrReportRequest(ei.reportRequestID(id), terms)


def create(*requests):
    return oadr.oadrCreateReport(pyld.requestID("1.2.3"), *requests)


@pytest.fixture
def play(monkeypatch):
    """Sends each message, and lets 200 s pass after it."""
    loop, server = JumpingLoop(), Server()
    monkeypatch.setattr(subscriptions, "clock", SimpleNamespace(now=loop.time))

    async def read():
        return {"power": (NOON, 9), "offer_10s": (NOON, 5)}

    async def story(messages, replies):
        server.replies = {key: fromstring(etree.tostring(it)) for key, it in replies.items()}
        reporter = Reporter(server, configured(), SimpleNamespace(read=read), Log("t"))
        task = asyncio.create_task(reporter.run())
        for message in messages:
            reporter.receive(fromstring(etree.tostring(message)))
            await asyncio.sleep(200)
        task.cancel()
        await asyncio.sleep(1)
        return server

    yield lambda *messages, **replies: loop.run_until_complete(story(messages, replies))
    loop.close()


def test_reports_keep_to_the_interval_that_is_asked_for(play):
    asked, begin = request("a", 10, 20, "power"), datetime.now(UTC) + timedelta(seconds=100)
    start, length = xcal.dtstart(xcal("date-time", begin.isoformat())), xcal.duration("PT50S")
    asked[1].append(ei.reportInterval(xcal.properties(start, xcal.duration(length))))
    times_s, points = zip(*play(create(asked)).served("a"), strict=True)
    assert times_s[0] > 100 and [*map(len, points)] == [2, 2, 1]


def test_each_request_gets_its_own_points_at_its_own_period(play):
    asked = [("a", 45, 45, "offer_10s"), ("b", 90, 90, "power"), ("c", 60, 90, "power")]
    server = play(create(*(request(*terms) for terms in asked), request("d", 0, 0, "power")))
    assert server.served("a") == [(at_s, ["offer_10s"]) for at_s in (45, 90, 135, 180)]
    assert server.served("b") == [(90, ["power"]), (180, ["power"])]
    assert server.served("c") == [(90, ["power"]), (180, ["power", "power"])]
    assert server.served("d") == [(0, ["power"])]


@pytest.mark.parametrize("id", ["007", "1.2.3", "R&D"])
def test_a_cancelled_report_ends_with_what_was_sampled_and_ids_are_echoed_as_written(play, id):
    names = pyld.requestID("1.2.3"), ei.reportRequestID(id), pyld.reportToFollow("false")
    server = play(create(request(id, 60, 120, "power")), oadr.oadrCancelReport(*names))
    assert server.served(id) == [(120, ["power"] * 2), (200, ["power"])]
    (created,), (cancelled,) = server.said("oadrCreatedReport"), server.said("oadrCanceledReport")
    assert [text_at(one, "*/reportRequestID") for one in (created, cancelled)] == [id, ""]
    assert {text_at(one, "eiResponse/requestID") for one in (created, cancelled)} == {"1.2.3"}


def test_a_request_for_nothing_that_is_offered_is_declined_and_the_others_are_served(play):
    server = play(create(request("a", 150, 150, "frequency"), request("b", 150, 150, "power")))
    (created,) = server.said("oadrCreatedReport")
    assert text_at(created, "eiResponse/responseCode") == "454"
    assert (server.served("a"), server.served("b")) == ([], [(150, ["power"])])


def metadata(every_s):
    return request("m", 0, every_s, "METADATA", report="METADATA")


@pytest.mark.parametrize(("every_s", "times_s"), [(0, [0]), (90, [0, 90, 180])])
def test_a_request_for_metadata_is_confirmed_and_then_gets_the_offer_again(play, every_s, times_s):
    server = play(create(metadata(every_s)))
    offers = [(at_s, "oadrRegisterReport") for at_s in times_s]
    assert [(at_s, kind(it)) for at_s, it in server.heard[1:]] == [
        (0, "oadrCreatedReport"),
        *offers,
    ]
    assert text_at(server.said("oadrCreatedReport")[0], "eiResponse/responseCode") == "200"


def test_a_server_that_answers_each_offer_with_a_request_for_it_gets_only_one(play):
    server = play(create(), oadrRegisterReport=oadr.oadrRegisteredReport(metadata(0)))
    assert len(server.said("oadrRegisterReport")) == 1
