"""Finding relays by name, with a stand-in for DNS."""

import socket
import threading
from contextlib import closing

import pytest

from tests.devices.fakes import eventually
from wattlease.daemons.routes import MOST_UNANSWERED, RelayRoute
from wattlease.system import addresses
from wattlease.system.addresses import AddressBook, datagram_socket

A, B = ("127.0.0.1", 7), ("127.0.0.2", 7)


@pytest.fixture
def dns(monkeypatch):
    """By name: its hosts, or a function that fails."""
    records = {}

    def getaddrinfo(host, port, *_):
        found = records.get(host)
        if found is None:
            raise socket.gaierror(socket.EAI_NONAME, "unknown")
        return [(0, 0, 0, "", at) for at in (found() if callable(found) else found)]

    monkeypatch.setattr(socket, "getaddrinfo", getaddrinfo)
    monkeypatch.setattr(addresses, "LOOK_AGAIN_S", 0.0)
    return records


def route_to(*names):
    return RelayRoute(AddressBook(socket.AF_INET), *(f"{name}:7" for name in names))


def test_a_name_that_is_missing_at_the_start_is_found_later(dns):
    route = route_to("relay")
    assert route.next_targets() == []
    dns["relay"] = [A]
    assert eventually(lambda: route.next_targets() == [A])


def test_a_lookup_that_hangs_holds_up_nobody_and_is_not_repeated(dns):
    over, asked = threading.Event(), []
    dns["slow"], dns["quick"] = lambda: (asked.append(1), over.wait(), [B])[2], [A]
    route = route_to("slow", "quick")
    assert eventually(lambda: route.next_targets() == [A] and asked)
    assert [route.next_targets() for _ in range(5)] == [[A]] * 5
    assert asked == [1]
    over.set()


def test_the_address_that_answers_is_kept_until_it_is_silent(dns):
    dns["relay"] = [A, B]
    route = route_to("relay")
    assert eventually(lambda: route.next_targets() == [A, B])
    route.answered_from(("127.0.0.9", 7))
    route.answered_from(B)
    dns["relay"] = [A]
    assert [route.next_targets() for _ in range(MOST_UNANSWERED)] == [[B]] * MOST_UNANSWERED
    assert eventually(lambda: route.next_targets() == [A])


def test_the_old_address_serves_until_the_new_name_is_found(dns):
    dns["old"] = [A]
    route = route_to("old")
    assert eventually(lambda: route.next_targets() == [A])
    route.follow("new:7")
    assert route.next_targets() == [A]
    dns["new"] = [B]
    assert eventually(lambda: route.answered_from(A) or route.next_targets() == [B])


def test_one_socket_reaches_every_family_that_the_machine_has():
    hosts = {"127.0.0.1": socket.AF_INET, "[::1]": socket.AF_INET6}
    with closing(datagram_socket(None)) as agent:
        book = AddressBook(agent.family)
        agent.settimeout(10)
        for host, family in hosts.items():
            try:
                relay = socket.socket(family, socket.SOCK_DGRAM)
                relay.bind((host.strip("[]"), 0))
            except OSError:
                assert family == socket.AF_INET6
                continue
            with relay:
                (target,) = book.find(f"{host}:{relay.getsockname()[1]}")
                agent.sendto(b"report", target)
                relay.sendto(b"lease", relay.recvfrom(99)[1])
                assert agent.recvfrom(99) == (b"lease", target)


def test_an_address_that_worked_is_tried_until_a_new_one_answers(dns):
    dns["right"], dns["new"] = [A], [B]
    route = route_to("right")
    assert eventually(lambda: route.next_targets() == [A])
    route.answered_from(A)
    route.follow("new:7")
    assert eventually(lambda: route.next_targets() == [B, A])
    route.answered_from(B)
    assert route.next_targets() == [B]
