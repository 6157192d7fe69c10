"""Staggered leases, as one server keeps them."""

import pytest
from msgspec.structs import replace

from tests.agent.fakes import KIND, Bench
from wattlease.agent.guard import Guard
from wattlease.daemons.watchdog import FileWatchdog
from wattlease.model import leases
from wattlease.model.tasks import Grace
from wattlease.model.timing import Ratings, Timing


class PaperNote:
    noted = 0.0, 0.0

    def note_cap(self, cap_w, taper_s):
        self.noted = cap_w, taper_s

    def noted_cap(self):
        return self.noted


def with_grace(extra_s=60.0, taper_s=0.0, cap_w=1000, note=None):
    bench = Bench(note=note)
    bench.grant(cap_w, rise=True, tasks=[Grace(extra_s, taper_s)])
    return bench


def test_the_cap_stays_until_the_grace_is_over():
    bench = with_grace()
    bench.wait(61)
    assert bench.machine.cap_w == 1000
    bench.wait(3.5)
    assert bench.machine.cap_w == 400


def test_an_agent_in_its_grace_asks_no_more_often_than_one_with_no_lease():
    bench = with_grace()
    bench.wait(10)
    before = len(bench.reports)
    bench.wait(40)
    assert len(bench.reports) - before <= 81


def test_a_lease_with_no_grace_leaves_a_longer_one_as_it_is():
    bench = with_grace()
    bench.wait(1)
    bench.grant(term=2)
    bench.wait(55)
    assert bench.machine.cap_w == 1000


def test_a_shorter_grace_replaces_a_longer_one():
    bench = with_grace()
    bench.grant(tasks=[Grace(10, 0)])
    bench.wait(14.5)
    assert bench.machine.cap_w == 400


def test_an_older_leases_long_grace_is_not_added_to_a_newer_lease():
    bench = with_grace(10)
    bench.deliver(replace(bench.lease(tasks=[Grace(60, 0)]), lease_s=1.5))
    assert bench.now + 59 < bench.machine.attended_until <= bench.now + 61.5


def test_a_relay_that_has_lost_its_leader_cannot_renew_a_grace():
    bench = with_grace()
    for _ in range(65):
        bench.wait(1)
        bench.deliver(replace(bench.lease(tasks=[Grace(60, 0)]), lease_s=0.0))
    assert bench.machine.cap_w == 400


@pytest.mark.parametrize("restart_s", [None, 0, 20])
def test_a_large_gangs_server_comes_down_evenly_in_its_turn(restart_s):
    bench, caps_w = with_grace(60, 40, note=(note := PaperNote())), []
    bench.wait(22)
    for second in range(44):
        if second == restart_s:
            bench = Bench(bench.machine, seed=2, now=bench.now, note=note, first_s=0)
        caps_w.append(bench.machine.read_w())
        bench.wait(1)
    assert (caps_w[0], caps_w[-1]) == (900, 400)
    assert max(a - b for a, b in zip(caps_w, caps_w[10:], strict=False)) < 500 * 13 / 40


def test_a_restarted_agent_keeps_the_last_cap_until_the_lease_ends():
    bench = with_grace(note=(note := PaperNote()))
    bench.grant(700, tasks=[Grace(60, 0)])
    again = Bench(bench.machine, seed=2, now=bench.now + 20, note=note)
    assert again.machine.cap_w == again.report.cap_w == 700
    assert again.report.flags & leases.LEASED
    again.wait(43.5)
    assert again.machine.cap_w == 400


@pytest.mark.parametrize(("tasks", "after_s"), [([], 1), ([Grace(60, 0)], 65)])
def test_with_no_grace_left_a_restarted_agent_starts_at_the_lowest_cap(tasks, after_s):
    bench = Bench(note=(note := PaperNote()))
    bench.grant(1000, rise=True, tasks=tasks)
    assert Bench(bench.machine, now=bench.now + after_s, note=note, first_s=0).machine.cap_w == 400


def test_the_guard_waits_for_the_end_of_a_dead_agents_grace():
    bench = with_grace()
    machine, now = bench.machine, bench.now
    guard = Guard(KIND, Ratings(), Timing(), machine, lambda _: None, machine)
    while machine.cap_w == 1000:
        guard.tick(now := max(now, guard.wake_at))
    assert now == pytest.approx(machine.attended_until + Timing().guard_s)
    assert now > bench.now + 60


def test_the_guards_file_keeps_the_cap_for_the_next_agent(tmp_path):
    first = FileWatchdog(tmp_path / "watchdog")
    first.write(50.0)
    first.note_cap(700.0, 5.0)
    first.write(60.0)
    second = FileWatchdog(tmp_path / "watchdog")
    assert (second.read(), *second.noted_cap()) == (60.0, 700.0, 5.0)


def test_an_agent_that_knows_of_no_note_voids_it(tmp_path):
    older, newer = (FileWatchdog(tmp_path / "watchdog") for _ in range(2))
    newer.write(50.0)
    newer.note_cap(700.0, 5.0)
    older.write(60.0)
    assert FileWatchdog(tmp_path / "watchdog").noted_cap() == (0, 0)


def test_the_guards_file_keeps_a_time_limit_beside_the_cap(tmp_path):
    first = FileWatchdog(tmp_path / "watchdog")
    assert first.noted_limit() == (0, 0)
    first.write(50.0)
    first.note_limit(7, 15.5)
    assert first.noted_cap() == (0, 0)
    first.note_cap(700.0, 5.0)
    first.write(60.0)
    second = FileWatchdog(tmp_path / "watchdog")
    assert (second.read(), *second.noted_cap(), *second.noted_limit()) == (60, 700, 5, 7, 15.5)
