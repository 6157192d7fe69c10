from itertools import groupby
from random import Random

import pytest
from msgspec.structs import replace

from tests.agent.fakes import KIND, Bench, Machine
from wattlease.model import leases
from wattlease.model.site import SLICE_OVERSHOOT
from wattlease.model.slices import PERIOD_S, Pattern
from wattlease.model.timing import Ratings

RATED = Ratings()
PHASES = [slot * PERIOD_S / 23 for slot in range(23)]


class SlicedMachine(Machine):
    """Its meter lags, and its draw takes the rated time to follow each edge."""

    def __init__(self, pattern):
        super().__init__()
        self.rank.pattern = pattern
        self.clock, self.offset_s, self.doubted = lambda: 0.0, 1.7e9, False
        self.paused_at = self.resumed_at = float("inf")
        self.reads, self.sample_s = [], 1e-9

    def calendar(self):
        return self.clock() + self.offset_s

    def clock_in_doubt(self):
        return self.doubted

    def pause(self):
        super().pause()
        self.paused_at = self.clock()

    def resume(self):
        super().resume()
        self.resumed_at = self.clock()

    def runs_at(self, at):
        pattern, paused = self.rank.pattern, self.paused_at <= at < self.resumed_at
        return not paused or (pattern is not None and pattern.runs_at(at + self.offset_s))

    def read_w(self):
        self.reads.append(self.clock())
        # A sampled meter's rated lag is its longest.
        shown = (self.clock() // self.sample_s + 1) * self.sample_s - RATED.meter_lag_s
        share = sum(self.runs_at(shown - RATED.pause_settle_s * n / 20) for n in range(20)) / 20
        return min(self.cap_w, 100 + 800 * share)


def raised(pattern):
    machine = SlicedMachine(pattern)
    bench = Bench(machine)
    machine.clock = lambda: bench.now
    bench.grant(1000, rise=True)
    return bench


def hold(bench, seconds, cap_w=400, run=False):
    """The reports made meanwhile, each with the time of its reading."""
    until, heard = bench.now + seconds, []
    while bench.now < until:
        bench.grant(cap_w, run)
        before = len(bench.reports)
        bench.wait(bench.agent.wake_at - bench.now)
        heard += [(bench.machine.reads[-1], report) for report in bench.reports[before:][-1:]]
    return heard


def changes(heard, flag):
    return [held for held, _ in groupby(bool(report.flags & flag) for _, report in heard)]


@pytest.mark.parametrize("run_s", [0.26, 0.62])
def test_a_sliced_server_that_cannot_cap_is_found_and_its_flags_hold_steady(run_s):
    for phase_s in PHASES:
        bench = raised(Pattern(PERIOD_S, run_s, phase_s))
        bench.machine.ignoring = 10**6
        heard = hold(bench, RATED.cap_check_s + PERIOD_S + 0.06)
        assert bench.report.flags & leases.OVER_CAP
        heard += hold(bench, 30)
        bench.grant(400, rise=True)
        heard += hold(bench, 5, run=True)
        assert changes(heard, leases.OVER_CAP) in ([False, True], [True])
        assert changes(heard, leases.STUCK) == [False, True]


@pytest.mark.parametrize("run_s", [0.26, 0.62])
def test_the_flags_hold_steady_on_a_meter_that_is_sampled_four_times_a_second(run_s):
    for phase_s in PHASES:
        bench = raised(Pattern(PERIOD_S, run_s, phase_s))
        bench.machine.ignoring, bench.machine.sample_s = 10**6, 0.251
        heard = hold(bench, 60)
        assert changes(heard, leases.OVER_CAP) in ([False, True], [True])
        assert changes(heard, leases.STUCK) == [False, True]


def test_an_ignored_cap_on_a_sliced_server_is_set_again_and_then_trusted():
    for phase_s in PHASES:
        bench = raised(Pattern(PERIOD_S, 0.26, phase_s))
        bench.machine.ignoring = 2
        heard = hold(bench, 20)
        assert bench.machine.cap_w == 400
        assert changes(heard, leases.OVER_CAP) == [False, True, False]


def test_edges_change_no_version_and_wake_the_agent_no_more_than_a_freeze():
    counts = []
    for pattern in (Pattern(PERIOD_S, 0.62, 0.5), None):
        bench = raised(pattern)
        hold(bench, 6)
        bench.machine.reads.clear()
        assert len({report.version for _, report in hold(bench, 30)}) == 1
        counts.append(len(bench.machine.reads))
    assert counts[0] <= counts[1] + 1


@pytest.mark.parametrize("seed", range(40))
def test_a_reading_is_dated_from_an_edge_that_happened(seed):
    rng = Random(seed)
    pattern = Pattern(PERIOD_S, rng.choice([0.26, 0.62]), rng.uniform(0, PERIOD_S))
    bench = raised(pattern)
    bench.wait(rng.random())
    machine = bench.machine
    for read_at, report in hold(bench, 12):
        if report.stopped_s < 0:
            assert read_at < machine.paused_at + PERIOD_S
            continue
        edge = read_at - report.stopped_s
        assert report.stopped_s < PERIOD_S
        assert (machine.runs_at(edge - 1e-4), machine.runs_at(edge + 1e-4)) == (True, False)
        assert machine.runs_at(read_at) == (report.stopped_s > PERIOD_S - pattern.run_s)
    bench.grant(400, rise=True)
    assert bench.report.stopped_s < 0


def test_a_freeze_is_dated_only_by_the_agent_that_made_it():
    bench = raised(None)
    bench.grant(400, run=False)
    assert bench.report.stopped_s < 0  # That reading is from before the stop.
    read_at, report = hold(bench, 5)[-1]
    assert report.stopped_s == pytest.approx(read_at - bench.machine.paused_at)
    assert all(report.stopped_s < 0 for _, report in hold(Bench(bench.machine), 5))


def test_a_freeze_by_the_guard_is_not_dated_from_the_next_lease():
    bench = raised(None)
    bench.machine.pause()
    assert all(report.stopped_s < 0 for _, report in hold(bench, 5))


def test_no_edge_is_taken_from_before_a_step_of_the_calendar():
    for phase_s in PHASES:
        bench = raised(Pattern(PERIOD_S, 0.62, phase_s))
        hold(bench, 6)
        bench.machine.offset_s += 0.9
        stepped_at = bench.now
        dated = [at - report.stopped_s for at, report in hold(bench, 6) if report.stopped_s >= 0]
        assert min(dated) >= stepped_at


def test_a_doubted_clock_is_reported_before_any_pause_is_asked_for():
    bench = raised(Pattern(PERIOD_S, 0.62, 0.0))
    assert not bench.report.flags & leases.CLOCK_DOUBT
    bench.machine.doubted = True
    bench.wait(1.01)
    assert bench.report.flags & leases.CLOCK_DOUBT


def test_the_agent_and_the_guard_both_slice_a_leaseless_server_that_cannot_cap():
    by_agent, by_guard = (raised(Pattern(PERIOD_S, 0.62, 0.0)) for _ in range(2))
    by_agent.machine.ignoring = by_guard.machine.ignoring = 10**6
    by_agent.wait(20)
    guard, until = by_guard.machine.guard(), by_guard.now + 20
    while by_guard.now < until:
        guard.tick(by_guard.now)
        by_guard.now = guard.wake_at
    assert by_agent.machine.paused_at == pytest.approx(by_guard.machine.paused_at, abs=0.5)
    assert by_agent.machine.rank.paused
    assert by_guard.machine.rank.paused


@pytest.mark.parametrize(
    ("safe_cap_w", "run", "cap_w"),
    [(600, True, 600), (600, False, 600 / (1 + SLICE_OVERSHOOT)), (None, False, KIND.min_cap_w)],
)
def test_with_no_lease_its_cap_leaves_room_for_slices_under_the_safe_cap(safe_cap_w, run, cap_w):
    machine = SlicedMachine(Pattern(PERIOD_S, PERIOD_S / 4, 0.0))
    bench = Bench(machine, kind=replace(KIND, safe_cap_w=safe_cap_w))
    machine.clock = lambda: bench.now
    bench.grant(1000, rise=True)
    hold(bench, 3, cap_w=1000, run=run)
    bench.wait(5)
    assert machine.cap_w == cap_w
