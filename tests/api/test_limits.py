import asyncio
import json
from collections import Counter
from contextlib import ExitStack, closing
from http.client import HTTPSConnection
from itertools import pairwise
from types import SimpleNamespace

import msgspec
import pytest

from tests.api.fakes import FakeCluster
from tests.ports import free_address
from wattlease.api import ApiError, Client
from wattlease.api.connections import Connections
from wattlease.api.limits import (
    LIMITS,
    MAX_CONNECTIONS,
    PER_TURN,
    SURE_CONNECTIONS,
    Allowance,
    Line,
    RateLimit,
    TurnLimiter,
    occupancy_bytes,
)
from wattlease.api.parsing import parse
from wattlease.api.routes import ROUTE_OF
from wattlease.client.asynchronous import MAX_CALLS
from wattlease.client.failover import TRIES_EACH
from wattlease.client.link import encode
from wattlease.model.api import EventRequest, Occupied, ReportOccupancy
from wattlease.model.jobs import JobSpec
from wattlease.model.site import Server, Site
from wattlease.transport.frames import MAX_FRAME_BYTES


def granted(allowance, tries):
    count = 0
    for _ in range(tries):
        try:
            with allowance.spend():
                count += 1
        except ApiError as error:
            assert error.code == "rate_limited"
    return count


def test_an_allowance_refills_up_to_its_burst():
    now = 0.0
    allowance = Allowance("read", RateLimit(per_s=10, burst=20, under_way=5), lambda: now)
    assert granted(allowance, 100) == 20
    now = 0.5
    assert granted(allowance, 100) == 5
    now = 3600.0
    assert granted(allowance, 100) == 20


def test_requests_under_way_are_bounded():
    allowance = Allowance("read", RateLimit(per_s=10, burst=20, under_way=2), lambda: 0.0)
    with allowance.spend(), allowance.spend():
        assert granted(allowance, 1) == 0
    assert granted(allowance, 1) == 1


def test_a_whole_campus_of_jobs_fits_in_one_burst():
    allowance = Allowance("change", LIMITS["change"], lambda: 0.0)
    with ExitStack() as under_way:
        for _ in range(MAX_CALLS * TRIES_EACH):  # The most that one client has at a controller.
            under_way.enter_context(allowance.spend())
        assert granted(allowance, 40_000) == 40_000


def test_a_crowd_passes_a_few_in_each_turn_of_the_loop():
    async def turns():
        limiter, passed = TurnLimiter(), [0]
        tasks = [asyncio.create_task(limiter.enter()) for _ in range(500)]
        while passed[-1] < len(tasks):
            await asyncio.sleep(0)
            passed.append(sum(task.done() for task in tasks))
        return passed

    passed = asyncio.run(turns())
    assert max(after - before for before, after in pairwise(passed)) == PER_TURN


@pytest.mark.parametrize(
    ("lane", "read", "in_another_lane"),
    [("read", Client.racks, Client.status), ("status", Client.status, Client.racks)],
)
def test_a_flood_of_reads_locks_out_neither_events_nor_other_tokens(
    tmp_path, lane, read, in_another_lane
):
    limits = {**LIMITS, lane: RateLimit(per_s=1e-9, burst=3, under_way=10)}
    with (
        closing(FakeCluster(tmp_path, 1, limits)) as cluster,
        Client(cluster.profile("grid"), retry=False) as grid,
        Client(cluster.profile("read")) as other,
    ):
        for _ in range(3):
            read(grid)
        with pytest.raises(ApiError, match=f"too many {lane} requests"):
            read(grid)
        assert grid.submit_event(EventRequest("e", 10, 60, drop_mw=6)).result == "accepted"
        assert in_another_lane(grid)
        assert read(other)


@pytest.mark.full
def test_an_idle_connection_is_closed_unless_it_has_shown_a_token(cluster):
    def connect(secret):
        connection = HTTPSConnection(
            cluster.addresses[0], context=cluster.profile().tls(), timeout=90
        )
        assert ask(connection, secret) in (200, 401)
        return connection

    def ask(connection, secret):
        connection.request("GET", "/v1/whoami", headers={"Authorization": f"Bearer {secret}"})
        with connection.getresponse() as response:
            response.read()
            return response.status

    with closing(connect(cluster.secrets["read"])) as known, closing(connect("no")) as stranger:
        assert stranger.sock.recv(1) == b""
        assert ask(known, cluster.secrets["read"]) == 200


def test_a_few_requests_are_in_flight_and_the_rest_wait_their_turn():
    async def most_in_flight():
        line, inside, most = Line("read", LIMITS["read"], lambda: 0.0), set(), 0

        async def ask(number):
            nonlocal most
            async with line.place():
                inside.add(number)
                for _ in range(100):
                    await asyncio.sleep(0)
                most = max(most, len(inside))
                inside.remove(number)

        await asyncio.gather(*map(ask, range(50)))
        return most

    assert asyncio.run(most_in_flight()) == LIMITS["read"].in_flight


def test_a_crowded_controller_keeps_room_for_a_token_with_few_connections():
    async def kept():
        connections, server = Connections(), SimpleNamespace(connections=[])
        await connections.listen(server, free_address(), None)
        for token in ["flood"] * (MAX_CONNECTIONS + 1) + ["grid"] * (SURE_CONNECTIONS + 1):
            server.connections.append(connection := (token, len(server.connections)))
            connections.claim(connection, token)
        await connections.close()
        return Counter(it[0] for it in server.connections if connections.is_kept(it))

    assert asyncio.run(kept()) == {"flood": MAX_CONNECTIONS, "grid": SURE_CONNECTIONS}


def test_an_occupancy_report_may_name_each_of_a_large_sites_servers_alone():
    servers = tuple(Server(f"node-{n:06}", "cpu", "a", "r", "host") for n in range(120_000))
    occupied = tuple(Occupied((server.name,), 1234567.890123456) for server in servers)
    route = ROUTE_OF[ReportOccupancy]
    body = json.dumps(json.loads(encode(route, ReportOccupancy(occupied)).body)).encode()
    assert len(body) < occupancy_bytes(Site("large", (), (), servers, (), (), ()))
    assert len(msgspec.msgpack.encode(parse(route, {}, (), body))) < MAX_FRAME_BYTES / 2


def test_only_an_occupancy_report_may_have_so_large_a_body(tmp_path):
    servers = tuple(Server(f"node-{n:06}", "cpu", "a", "r", "host") for n in range(30_000))
    names = tuple(server.name for server in servers)
    with (
        closing(FakeCluster(tmp_path, 1, servers=servers)) as site,
        Client(site.profile()) as client,
    ):
        assert client.report_occupancy([Occupied(names, None)]).holds
        with pytest.raises(ApiError, match="a body may hold"):
            client.submit_job("j", JobSpec("work"), names)
