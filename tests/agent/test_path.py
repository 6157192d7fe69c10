"""A lease's path, as one server follows it."""

import pytest
from msgspec.structs import replace

from tests.agent.fakes import KIND, Bench
from wattlease.agent.guard import Guard
from wattlease.daemons.watchdog import FileWatchdog
from wattlease.model import leases
from wattlease.model.leases import Path
from wattlease.model.timing import NEVER, Ratings, Timing


class PaperNote:
    noted, falls = (0.0, 0.0), (NEVER, NEVER)

    def note_falls(self, *falls):
        self.falls = falls

    def noted_falls(self):
        return self.falls

    def note_cap(self, cap_w, taper_s):
        self.noted = cap_w, taper_s

    def noted_cap(self):
        return self.noted


def with_grace(extra_s=60.0, taper_s=0.0, cap_w=1000, note=None):
    bench = Bench(note=note)
    bench.grant(cap_w, rise=True, path=Path(0, extra_s, taper_s))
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
    bench.grant(path=Path(0, 10, 0))
    bench.wait(14.5)
    assert bench.machine.cap_w == 400


def test_an_older_leases_long_grace_is_not_added_to_a_newer_lease():
    bench = with_grace(10)
    bench.deliver(replace(bench.lease(path=Path(0, 60, 0)), lease_s=1.5))
    assert bench.now + 59 < bench.machine.attended_until <= bench.now + 61.5


def test_a_relay_that_has_lost_its_leader_cannot_renew_a_grace():
    bench = with_grace()
    for _ in range(65):
        bench.wait(1)
        bench.deliver(replace(bench.lease(path=Path(0, 60, 0)), lease_s=0.0))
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
    bench.grant(700, path=Path(0, 60, 0))
    again = Bench(bench.machine, seed=2, now=bench.now + 20, note=note)
    assert again.machine.cap_w == again.report.cap_w == 700
    assert again.report.flags & leases.LEASED
    again.wait(43.5)
    assert again.machine.cap_w == 400


@pytest.mark.parametrize(("path", "after_s"), [(None, 1), (Path(0, 60), 65)])
def test_with_no_grace_left_a_restarted_agent_starts_at_the_lowest_cap(path, after_s):
    bench = Bench(note=(note := PaperNote()))
    bench.grant(1000, rise=True, path=path)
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


def test_the_guards_file_keeps_booked_falls_for_the_next_agent(tmp_path):
    first = FileWatchdog(tmp_path / "watchdog")
    first.note_limit(7, 15.5)
    assert first.noted_falls() == (NEVER, NEVER)
    first.note_falls(70.0, NEVER)
    second = FileWatchdog(tmp_path / "watchdog")
    assert (*second.noted_falls(), *second.noted_limit()) == (70, NEVER, 7, 15.5)


def booked(note=None, **falls_s):
    bench = Bench(note=note)
    bench.grant(tasks=[bench.start(1)])
    bench.grant(1000, rise=True, path=Path(1, 60, **falls_s))
    return bench


def state(bench):
    return bench.machine.cap_w, bool(bench.report.flags & leases.RUN)


def test_a_server_that_hears_nothing_takes_each_booked_fall_at_its_time():
    bench, seen = booked(cap_s=20, floor_s=30), []
    for seconds in (19.9, 0.1, 9.9, 0.1):
        bench.wait(seconds)
        seen.append(state(bench))
    assert seen == [(1000, True), (400, True), (400, True), (400, False)]


def test_a_booked_fall_waits_for_as_long_as_a_leader_renews_the_lease():
    bench = booked(floor_s=1)
    for second in range(10):
        bench.wait(1)
        bench.grant(path=Path(1, 60, floor_s=-second))
    assert state(bench) == (1000, True)
    bench.wait(4.5)
    assert state(bench) == (400, False)


@pytest.mark.parametrize(
    ("term", "path", "stands"),
    [(1, Path(2), False), (2, Path(1), False), (2, Path(), True), (2, None, True)],
)
def test_booked_falls_stand_until_a_leader_replaces_them(term, path, stands):
    bench = booked(floor_s=20)
    bench.grant(term=term, path=path)
    bench.wait(21)
    assert state(bench) == ((400, False) if stands else (1000, True))


def test_a_relay_that_is_behind_cannot_bring_back_a_cancelled_fall():
    bench = booked(floor_s=20)
    bench.grant(path=Path(2, 60))
    bench.grant(path=Path(1, 60, floor_s=20))
    bench.wait(30)
    assert state(bench) == (1000, True)


def test_a_relay_that_has_lost_its_leader_still_tells_of_a_booking():
    bench = booked()
    bench.wait(10)
    bench.deliver(replace(bench.lease(path=Path(2, 60, floor_s=5)), lease_s=0.0))
    bench.wait(5)
    assert state(bench) == (400, False)


def test_a_restarted_agent_takes_the_last_ones_booked_falls():
    bench = booked(note := PaperNote(), floor_s=20)
    again = Bench(bench.machine, seed=2, now=bench.now + 10, note=note)
    assert state(again) == (1000, True)
    again.wait(9)
    assert state(again) == (400, False)


def test_the_guard_caps_for_a_dead_agents_booked_fall():
    bench = booked(cap_s=20)
    guard, now = bench.machine.guard(), bench.now
    while bench.machine.cap_w == 1000:
        guard.tick(now := max(now, guard.wake_at))
    assert now == pytest.approx(bench.now + 20 + Timing().guard_s, abs=0.1)


@pytest.mark.parametrize("has_leader", [False, True])
def test_an_agent_that_wakes_after_a_booked_fall_first_asks_for_a_lease(has_leader):
    bench = booked(floor_s=20)
    bench.now += 30
    bench.wait(0.1)
    if has_leader:
        bench.grant(path=Path(1, 60, floor_s=-10))
    bench.wait(0.5)
    assert state(bench) == ((1000, True) if has_leader else (400, False))


def test_a_server_vouches_only_for_seconds_that_it_has_read_throughout():
    bench = with_grace()
    assert bench.report.least_w == 0
    bench.wait(20)
    assert bench.report.least_w == 900
    bench.now += 5
    bench.wait(10)
    assert bench.report.least_w == 0
