"""Asking, with no agent, whether a live cluster still counts on this server."""

import select
from collections import Counter
from random import SystemRandom

from wattlease.model.leases import Lease, Report
from wattlease.model.site import Relay
from wattlease.security.keys import Keyring
from wattlease.system import addresses
from wattlease.transport.datagrams import DatagramQueue, Endpoint, agent_codec

TRIES, TRY_S = 10, 0.2


def is_counted(keys: Keyring, relays: tuple[str, str], places: set[Relay]) -> bool | None:
    """False if it is in shadow, and None if no relay answers. `places` are where they may be.

    The report quotes no lease, so a relay only challenges it, and tells its leader nothing.
    """
    session = SystemRandom().getrandbits(63)
    report = Report(session, 1, 0, 0.0, 0, 0, 0, 0.0, 0.0, 0.0, 0.0, 0, 0, 0, 0)
    codec, queue = agent_codec(keys, list(relays)), DatagramQueue(lambda _: None, Counter())
    peers = {peer.name: peer for peer in codec.peers}
    answers: list[Lease] = []
    with addresses.datagram_socket(None, 0) as bound:
        endpoint, book = Endpoint(bound, codec, queue), addresses.AddressBook(bound.family)
        for _ in range(TRIES):
            for relay in (each for each in places if each.name in peers):
                for address in book.find(relay.address):
                    endpoint.send(peers[relay.name], address, report)
            queue.flush()
            if select.select([bound], [], [], TRY_S)[0]:
                endpoint.drain(lambda _peer, lease, _source: answers.append(lease), TRIES)
            if ours := [lease.assignment for lease in answers if lease.session == session]:
                return not any(told and told.shadow for told in ours)
    return None
