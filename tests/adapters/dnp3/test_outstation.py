"""The outstation over TCP, with requests and answers written out as IEEE 1815 lays them out."""

import math
import socket
import ssl
import struct
import time
from contextlib import suppress
from itertools import count

import pytest
from py1815 import link
from py1815.control import CommandStatus as Status

from tests.adapters.dnp3.master import COMM_LOST, FIRM, FLOOR, LIMIT, ONLINE, POWER, REACH, TLS
from tests.adapters.dnp3.station import station
from tests.adapters.limit_fakes import PATIENCE_S, certify, until
from wattlease.adapters.dnp3.listener import MOST_HANDSHAKES
from wattlease.api.errors import ApiError

READ, SELECT, OPERATE, DIRECT, DIRECT_UNANSWERED = 1, 3, 4, 5, 6
FROM_MASTER, ONLY_PART = 0xC4, 0xC0


def setpoint(counts, index=0):
    """One 64-bit analog output, with its index."""
    return bytes([41, 4, 0x17, 1, index]) + struct.pack("<dB", counts, 0)


class Wire:
    def __init__(self, port, source="127.0.0.1", tls=None):
        self.socket = socket.create_connection(("127.0.0.1", port), PATIENCE_S, (source, 0))
        if tls:
            self.socket = tls.wrap_socket(self.socket, server_hostname="127.0.0.1")
        self.frames, self.sequence = link.FrameReader(), count()

    def __del__(self):
        self.socket.close()

    def send(self, function, objects):
        head = bytes([ONLY_PART, ONLY_PART | next(self.sequence) % 16, function])
        self.socket.sendall(link.build(FROM_MASTER, 10, 1, head + objects))

    def answer(self):
        while received := self.socket.recv(4096):
            if frames := self.frames.feed(received):
                return frames[0].payload
        raise ConnectionError("closed")

    def ask(self, function, objects):
        self.send(function, objects)
        return self.answer()

    def set(self, counts, index=0, function=DIRECT):
        """None if the outstation hangs up."""
        with suppress(ConnectionError, ssl.SSLError):
            return Status(self.ask(function, setpoint(counts, index))[-1])

    def analog(self, index, group=30):
        flags, value = struct.unpack("<Bi", self.ask(READ, bytes([group, 1, 0, index, index]))[-5:])
        return value, flags


@pytest.fixture
def its(tmp_path):
    with station(tmp_path) as its:
        its.wire = Wire(its.port)
        yield its


def test_a_setpoint_is_answered_only_after_its_commit_and_then_reads_back_at_once(its):
    its.cluster.commits.clear()
    its.wire.send(DIRECT, setpoint(25_000))
    assert its.cluster.asked.wait(PATIENCE_S)
    assert Wire(its.port).analog(LIMIT)[0] != 25_000
    with pytest.raises(BlockingIOError), its.wire.socket.dup() as same:
        same.setblocking(False)
        same.recv(1)
    its.cluster.commits.set()
    assert its.wire.answer()[-1] == Status.SUCCESS and its.cluster.taken == [25]
    assert its.wire.analog(LIMIT) == its.wire.analog(0, group=40) == (25_000, ONLINE)


def test_a_bad_setpoint_gets_its_error_and_leaves_the_limit(its):
    assert its.wire.set(20_000) == Status.SUCCESS
    for counts in (19_999.9, 0, -1, 1e12, 1e308, math.inf, math.nan):
        assert its.wire.set(counts) == its.wire.set(counts, function=SELECT) == Status.OUT_OF_RANGE
    assert its.wire.set(30_000, index=1) == Status.NOT_SUPPORTED
    assert its.wire.set(30_000, function=SELECT) == Status.SUCCESS
    assert its.wire.set(31_000, function=OPERATE) == Status.NO_SELECT
    assert its.wire.ask(DIRECT, setpoint(30_000) * 2)[-1] == Status.TOO_MANY_OPS
    latch_off = bytes([12, 1, 0x17, 1, 0, 4, 1]) + bytes(9)
    assert its.wire.ask(DIRECT, latch_off)[-1] == Status.NOT_SUPPORTED
    its.wire.socket.sendall(b"\x05\x64" + bytes(range(256)) * 40)
    assert its.wire.analog(LIMIT) == (20_000, ONLINE) and its.cluster.taken == [20]
    assert "19.9999 MW is not between 20 and" in its.lines.of("setpoint_refused")[0]["why"]


def test_a_latch_that_is_to_operate_no_times_lifts_nothing(its):
    assert its.wire.set(20_000) == Status.SUCCESS
    latch_on = bytes([12, 1, 0x17, 1, 0, 3, 0]) + bytes(9)
    assert its.wire.ask(DIRECT, latch_on)[-1] == Status.NOT_SUPPORTED and its.cluster.taken == [20]


def test_what_the_cluster_has_not_confirmed_is_no_success(its):
    for code, status in [("forbidden", Status.NOT_AUTHORIZED), ("conflict", Status.BLOCKED)]:
        its.cluster.error = ApiError(code, "no")
        assert its.wire.set(25_000) == status
    its.cluster.error, its.cluster.loses_answers = None, True
    assert its.wire.set(25_000) == Status.DOWNSTREAM_FAIL


def test_an_overtaken_setpoint_fails_and_the_next_is_numbered_past_a_clock_that_was_ahead(its):
    its.cluster.commits.clear()
    its.wire.send(DIRECT, setpoint(25_000))
    assert its.cluster.asked.wait(PATIENCE_S)
    its.cluster.take("site", 22, round((time.time() + 3600) * 1e6))
    its.cluster.commits.set()
    assert its.wire.answer()[-1] == Status.BLOCKED_OTHER_MASTER
    assert its.wire.set(26_000) == Status.SUCCESS and its.cluster.taken == [22, 26]


def test_a_repeat_is_answered_from_memory_only_if_nothing_came_between(its):
    its.wire.sequence = iter([3, 3, 4, 3])
    assert its.wire.set(30_000) == Status.SUCCESS
    its.cluster.set_by_hand(22)
    assert its.wire.set(30_000) == Status.SUCCESS and its.cluster.taken == [30, 22]
    its.wire.send(DIRECT_UNANSWERED, setpoint(25_000))
    assert its.wire.set(30_000) == Status.SUCCESS and its.cluster.taken == [30, 22, 25, 30]


def test_a_setpoint_that_was_held_up_on_an_older_connection_undoes_nothing(its):
    assert its.wire.set(30_000) == Status.SUCCESS
    assert Wire(its.port).set(25_000) == Status.SUCCESS
    assert its.wire.set(40_000) is None and its.cluster.taken == [30, 25]


def test_nor_does_one_that_was_held_up_on_a_newer_connection(its):
    assert its.wire.set(30_000) == Status.SUCCESS
    main = Wire(its.port)
    main.analog(LIMIT)
    assert its.wire.set(25_000) == Status.SUCCESS
    assert main.set(40_000) is None and its.cluster.taken == [30, 25]


def test_a_setpoint_whose_master_has_hung_up_does_not_shut_out_its_next(its):
    its.cluster.commits.clear()
    its.wire.send(DIRECT, setpoint(30_000))
    assert its.cluster.asked.wait(PATIENCE_S)
    its.wire.send(DIRECT, setpoint(40_000))
    its.wire.socket.shutdown(socket.SHUT_WR)
    again = Wire(its.port)
    again.analog(LIMIT)
    its.cluster.commits.set()
    until(lambda: its.cluster.taken == [30, 40])
    assert again.set(25_000) == Status.SUCCESS


def test_a_figure_that_is_old_estimated_or_absent_is_not_online(its):
    assert [its.wire.analog(x)[0] for x in (POWER, FLOOR, REACH)] == [31_900, 20_000, 17_000]
    its.cluster.figures["estimated_mw"] = 4
    until(lambda: its.wire.analog(POWER) == (31_900, 0))
    its.cluster.error = ApiError("unavailable", "no leader")
    its.now = 1.9
    assert its.wire.analog(FLOOR) == (20_000, ONLINE)
    until(lambda: its.lines.of("cluster_not_answering"))
    its.now = 2
    assert its.wire.analog(FLOOR)[1] == its.wire.analog(POWER)[1] == COMM_LOST
    del its.cluster.latest["site"]
    its.cluster.error = None
    until(lambda: its.wire.analog(FLOOR) == (0, 0) and its.lines.of("not_booked"))


def test_a_second_limit_has_its_own_points_and_a_mandatory_one_shows_its_firm_part(tmp_path):
    with station(
        tmp_path, standing_limits=["site", "hall"], count_w="0.3MW", mandatory=True
    ) as its:
        wire = Wire(its.port)
        assert wire.set(10, index=1) == Status.SUCCESS and wire.set(-1) == Status.OUT_OF_RANGE
        assert (its.cluster.limit_mw("site"), its.cluster.limit_mw("hall")) == (None, 3)
        assert [wire.analog(10 + each)[0] for each in (LIMIT, FIRM)] == [10, 67]


def test_an_address_that_is_not_listed_gets_nothing(its):
    assert Wire(its.port, source="127.0.0.2").set(25_000) is None
    assert its.lines.of("master_refused")[0]["address"] == "127.0.0.2"
    assert its.wire.set(30_000) == Status.SUCCESS and its.cluster.taken == [30]


def test_tls_admits_only_the_named_master_and_strangers_cannot_push_it_out(tmp_path):
    def showing(name):
        context = ssl.create_default_context(cafile=tmp_path / "ca.pem")
        if name:
            context.load_cert_chain(tmp_path / f"{name}.pem", tmp_path / f"{name}.key")
        return context

    certify(tmp_path, "north", "acme", "neighbour")
    (tmp_path / "other").mkdir()
    certify(tmp_path / "other", "acme")
    with station(tmp_path, masters=(), **TLS) as its:
        wire = Wire(its.port, tls=showing("acme"))
        assert wire.set(30_000) == Status.SUCCESS
        for tls in (None, *map(showing, (None, "neighbour", "other/acme"))):
            assert Wire(its.port, tls=tls).set(25_000) is None
        silent = [Wire(its.port) for _ in range(MOST_HANDSHAKES + 1)]
        assert silent[0].socket.recv(1) == b""
        assert wire.set(31_000) == Status.SUCCESS and its.cluster.taken == [30, 31]


def test_the_setpoints_of_one_request_wait_for_the_cluster_together(tmp_path):
    with station(tmp_path, standing_limits=["site", "hall"]) as its:
        sent, set_limit = [], its.cluster.set_limit
        its.cluster.set_limit = lambda id, *x, **y: sent.append(id) or set_limit(id, *x, **y)
        its.cluster.commits.clear()
        (wire := Wire(its.port)).send(DIRECT, setpoint(30_000) + setpoint(25_000, 1))
        try:
            until(lambda: sent == ["site", "hall"])
        finally:
            its.cluster.error = ApiError("unavailable", "no quorum")
            its.cluster.commits.set()
        assert wire.answer()[18::14] == bytes([Status.DOWNSTREAM_FAIL] * 2)


def test_a_value_that_does_not_fit_16_bits_is_flagged_though_no_flags_were_asked_for(tmp_path):
    with station(tmp_path, count_w=1) as its:
        answer = Wire(its.port).ask(READ, bytes([30, 4, 0, POWER, POWER]))
    over_range = 0x20
    assert answer[5:] == bytes([30, 2, 0, POWER, POWER, ONLINE | over_range, 0xFF, 0x7F])
