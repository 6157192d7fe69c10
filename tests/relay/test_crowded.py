"""The relays of a very large site do not swamp a leader that is behind."""

from random import Random

import pytest

from tests.relay.test_relay import site_of
from wattlease.model.leases import UNASKED, Grant, Report
from wattlease.model.tasks import Stopped
from wattlease.relay.core import RelayCore


class Newsroom:
    """A relay whose agent has news, and a reply for the leader, a hundred times a second."""

    def __init__(self, relays):
        self.now, self.digests, self.reports = 50.0, [], 0
        site, keep = site_of(2 * relays, relays), lambda _, digest: self.digests.append(digest)
        self.relay = RelayCore(site, 0, lambda *_: None, keep, Random(1), self.now)
        self.relay.on_grant("c", Grant(2), self.now)
        self.relay.tick(self.now)

    def run(self, seconds, answering):
        """Gives the number of digests."""
        before, boot = len(self.digests), self.digests[0].boot
        for _ in range(round(100 * seconds)):
            self.now, self.reports = self.now + 0.01, self.reports + 1
            if answering:
                self.relay.on_grant("c", Grant(2, boot, self.digests[-1].stamp), self.now)
            state = 0, 0, 1, 400.0, 500.0, 0.0, -1.0, 0, 0, 0, 0
            report = Report(11, self.reports, boot, self.now, *state)
            report.flags, report.replies = UNASKED, (Stopped(self.reports, 0),)
            assert self.relay.on_report(0, report, self.now)
            if self.relay.wake_at <= self.now:
                self.relay.tick(self.now)
        return len(self.digests) - before


def test_a_silent_leader_is_sent_little_and_then_gets_all_that_it_missed():
    room = Newsroom(relays=150)
    assert room.run(3, answering=True) > 25
    assert 4 <= room.run(3, answering=False) <= 6
    assert room.run(0.1, answering=True)
    told = [reply for digest in room.digests for _, reply in digest.replies]
    assert len(told) > 600 and told == [Stopped(n + 1, 0) for n in range(len(told))]


def test_the_few_relays_of_a_smaller_site_keep_their_pace():
    room = Newsroom(relays=12)
    assert room.run(3, answering=False) == pytest.approx(room.run(3, answering=True), abs=1)


def test_a_new_leader_is_answered_at_once():
    room = Newsroom(relays=150)
    room.run(2, answering=False)
    room.relay.on_grant("d", Grant(3), room.now)
    room.relay.tick(room.now)
    assert room.digests[-1].term == 3
