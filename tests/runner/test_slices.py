import os
import shutil
import signal
import sys
import threading
import time
from itertools import groupby, pairwise
from random import Random

import pytest
from msgspec.structs import replace

from tests.runner.harness import eventually, job_python, pause, scan, stop
from tests.runner.slices import Servers, slicers
from wattlease.model.jobs import JobSpec
from wattlease.model.slices import PERIOD_S, Pattern
from wattlease.runner import procfs
from wattlease.runner.brakes import SignalBrake
from wattlease.runner.calendar import TrustedCalendar, kernel_doubts
from wattlease.runner.folders import RankFolder
from wattlease.runner.groups import SignalledGroup
from wattlease.runner.runner import ProcessRunner
from wattlease.runner.settings import JobSettings
from wattlease.runner.slicing import SLICING, Slicing
from wattlease.runner.timetable import Timetable

QUICK = Pattern(1.0, 0.4, 0.3)
either_way = pytest.mark.parametrize("cgroups", [True, False], ids=["cgroups", "signals"])


class Ticker:
    def __init__(self, yard, cgroups, servers=1, **start):
        self.folder, self._file = yard.folder, yard.results / "stalls"
        # Behind a shell, which waits for a child that is stopped and continued.
        script = f"{job_python()} {yard.folder}/ticker.py {self._file}; exit 3"
        spec = JobSpec("w", ("sh", "-c", script), servers, pause="slice")
        self.runner = yard.runner(cgroups=cgroups)
        self.runner.launch(replace(yard.start(spec), pattern=QUICK, **start))
        scan(self.runner)
        eventually(self._file.exists)

    def stalls(self, since=0.0):
        lines = self._file.read_text("ascii").splitlines()
        return [stall for line in lines if (stall := tuple(map(float, line.split())))[1] > since]

    def keeps_its_pattern(self, since, periods=3):
        """No slice and no gap is missed, from `since` on."""
        eventually(lambda: len(self.stalls(since)) > periods)
        stalls = self.stalls(since)
        assert stalls[0][0] - since < QUICK.period_s
        assert max(end - begin for begin, end in stalls) < QUICK.period_s
        assert max(later[0] - first[1] for first, later in pairwise(stalls)) < QUICK.period_s
        assert min(QUICK.position_s(end + 0.002) for _, end in stalls) < 0.05
        return True

    def runs_freely(self):
        time.sleep(0.1)
        since = time.time()
        time.sleep(1.2 * QUICK.period_s)
        states = {process.state for process in procfs.everything() if self._owns(process)}
        return states and "T" not in states and not self.stalls(since)

    def _owns(self, process):
        folder = str(self.folder / "a/ranks/1-1")
        return procfs.has_variable(process.pid, "WATTLEASE_FOLDER", folder)


def wait_for(position_s):
    time.sleep((position_s - QUICK.position_s(time.time())) % QUICK.period_s)


def test_a_job_that_is_too_large_to_slice_takes_no_pause_from_either_daemon(yard):
    job = Ticker(yard, cgroups=False, sliceable=False)
    guard = yard.runner(cgroups=False)
    guard.pause()
    assert not (scan(guard).pausable or scan(job.runner).paused or slicers(yard.folder))


@either_way
def test_a_pause_runs_the_pattern_with_no_daemon_until_another_resumes_it(yard, cgroups):
    job = Ticker(yard, cgroups)
    assert job.runs_freely()
    pause(job.runner)
    assert job.keeps_its_pattern(time.time())
    guard = yard.runner(cgroups=cgroups)
    assert (scan(guard).paused, scan(guard).pattern) == (True, QUICK)
    wait_for(0.6)
    guard.resume()
    assert job.runs_freely()
    stop(guard)
    eventually(lambda: not slicers(yard.folder))


@either_way
@pytest.mark.parametrize("blow", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "hung"])
def test_no_edge_is_missed_when_a_slicer_is_lost_in_a_slice_or_in_a_gap(yard, cgroups, blow):
    job = Ticker(yard, cgroups)
    pause(job.runner)
    since = time.time()
    for position_s in (0.2, 0.7):
        eventually(lambda: len(slicers(yard.folder)) == 2)
        time.sleep(QUICK.period_s)
        wait_for(position_s)
        oldest = min(slicers(yard.folder), key=lambda process: process.started)
        procfs.send([oldest], blow)
        time.sleep(QUICK.period_s)
        procfs.send([oldest], signal.SIGCONT)
    assert job.keeps_its_pattern(since, periods=5)


@either_way
def test_a_stall_ends_with_no_daemon_though_both_slicers_die_in_it(yard, cgroups):
    job = Ticker(yard, cgroups)
    pause(job.runner)
    eventually(job.stalls)
    both = slicers(yard.folder)
    wait_for(0.6)
    since = time.time()
    procfs.send(both, signal.SIGKILL)
    assert eventually(lambda: job.stalls(since), 10)


@either_way
@pytest.mark.parametrize("resumed", [False, True])
def test_a_look_by_either_daemon_mends_the_loss_of_both_slicers(yard, cgroups, resumed):
    job = Ticker(yard, cgroups)
    pause(job.runner)
    wait_for(0.6)
    since = time.time()
    procfs.send(slicers(yard.folder), signal.SIGKILL)
    # A dying process loses its environment before it closes its files.
    folder = yard.folder / "a/launched.ranks/1-1"
    eventually(Slicing(RankFolder(yard.folder / "a/ranks/1-1", folder)).abandoned)
    assert not slicers(yard.folder)
    if resumed:  # By an agent that then died before its thaw.
        (folder / "paused").rename(folder / "unpaused")
    scan(yard.runner(cgroups=cgroups))
    eventually(lambda: job.stalls(since))
    assert job.runs_freely() if resumed else job.keeps_its_pattern(time.time())


@either_way
@pytest.mark.parametrize("position_s", [0.1, 0.6], ids=["in_a_slice", "in_a_gap"])
def test_a_lost_disk_ends_no_pattern_and_the_next_daemon_can(yard, cgroups, position_s, request):
    job = Ticker(yard, cgroups)
    pause(job.runner)
    shutil.rmtree(yard.folder / "a")
    yard.runners.clear()
    request.addfinalizer(lambda: yard.runner(cgroups=cgroups))  # Through which the yard stops it.
    assert job.keeps_its_pattern(time.time(), periods=2)
    wait_for(position_s)
    again = yard.runner(cgroups=cgroups)
    assert scan(again).paused
    eventually(lambda: len(slicers(yard.folder)) == 2 and not scan(again).pausing)
    assert job.keeps_its_pattern(time.time(), periods=2)
    again.resume()
    assert job.runs_freely()


def test_a_slicer_does_not_take_its_twin_for_its_relief_while_the_folder_is_being_deleted(yard):
    job = Ticker(yard, cgroups=False)
    pause(job.runner)
    eventually(lambda: [each.name for each in slicers(yard.folder)] == [SLICING] * 2)
    first, second = slicers(yard.folder)
    procfs.send([second], signal.SIGSTOP)
    try:
        os.unlink(os.readlink(f"/proc/{first.pid}/fd/0"))
        assert job.keeps_its_pattern(time.time(), periods=2)
    finally:
        procfs.send([second], signal.SIGCONT)


def test_where_no_slicer_will_start_the_job_is_let_run_and_is_not_called_paused(yard, monkeypatch):
    job = Ticker(yard, cgroups=False)
    pause(job.runner)
    wait_for(0.6)
    procfs.send(slicers(yard.folder), signal.SIGKILL)
    monkeypatch.setattr(sys, "executable", "/bin/false")
    eventually(lambda: scan(job.runner).pausing)
    assert job.runs_freely()
    monkeypatch.undo()
    eventually(lambda: not scan(job.runner).pausing)
    assert job.keeps_its_pattern(time.time(), periods=2)


def test_a_pause_whose_agent_died_before_ringing_still_begins(yard):
    job = Ticker(yard, cgroups=False)
    folder = yard.folder / "a/launched.ranks/1-1"
    (folder / "unpaused").rename(folder / "paused")
    eventually((folder / "private/gripped").exists)
    assert job.keeps_its_pattern(time.time(), periods=2)


@pytest.mark.full
def test_a_job_that_is_sliced_for_want_of_a_lease_and_a_cap_is_told_so_in_its_log(
    yard, tmp_path, capfd
):
    servers = Servers(yard, tmp_path, "a", cgroups=False)
    servers.launch(JobSpec("w", ("sleep", "600")))
    [runner] = servers.runners
    with servers.agents():
        eventually(lambda: "until this server has a lease again" in runner.log(1))
        assert scan(runner).paused
    assert runner.log(1).count("wattlease: ") == 1
    assert '"event":"job paused"' in "".join(capfd.readouterr())


def test_a_gang_is_sliced_only_where_the_clock_is_trusted(yard):
    job = Ticker(yard, cgroups=False, servers=2)
    assert job.runner.clock_in_doubt() == kernel_doubts()
    job.runner.pause()
    assert scan(job.runner).paused == scan(job.runner).pausable != kernel_doubts()
    trusting = ProcessRunner(yard.folder / "a", "a", JobSettings(trust_clock=True))
    assert scan(trusting).pausable


def test_a_search_that_hangs_delays_no_thaw(yard):
    Ticker(yard, cgroups=False)
    # The job's own slicers thaw it as they start, which may be after our stop.
    eventually(
        lambda: procfs.send(slicers(yard.folder), signal.SIGKILL) or not slicers(yard.folder)
    )
    folder, free = str(yard.folder / "a/ranks/1-1"), threading.Semaphore(1)

    def job():
        table = procfs.everything()
        marked = [p for p in table if procfs.has_variable(p.pid, "WATTLEASE_FOLDER", folder)]
        return [process for process in marked if process.name == "sh"]

    class Hanging(SignalledGroup):
        alive = end = None

        def members(self):
            free.acquire()
            return job()

    brake = SignalBrake(Hanging(), os.open(os.devnull, os.O_WRONLY))
    eventually(lambda: brake.hold(stopped=False, paused=True))
    for stopped in (True, False, True, False):
        brake.hold(stopped, paused=True)
        eventually(lambda stopped=stopped: (job()[0].state == "T") == stopped)


@pytest.mark.parametrize("seed", range(60))
def test_steps_of_the_calendar_lengthen_no_stall_and_the_new_phase_is_taken_up(seed):
    rng, tick_s = Random(seed), 0.005
    pattern = Pattern(PERIOD_S, rng.choice([0.21, 0.62]), rng.uniform(0, PERIOD_S))
    offset_s, steps = 1.7e9, set(rng.sample(range(500, 2000), rng.randint(1, 4)))
    timetable, runs = Timetable(pattern, offset_s), []
    for tick in range(3500):
        offset_s += rng.choice([-1, rng.uniform(-1e4, 1e4)]) * (tick in steps)
        timetable.follow(offset_s, tick * tick_s)
        runs.append(timetable.runs_at(tick * tick_s))
        assert tick < 2600 or runs[-1] == pattern.runs_at(tick * tick_s + offset_s)
    # Only a whole slice ends a stall.
    spans = [(running, len(list(ticks)) * tick_s) for running, ticks in groupby(runs)][1:]
    stall_s = 0.0
    for running, length_s in spans[:-1]:
        stall_s = 0.0 if running and length_s > pattern.run_s - 2 * tick_s else stall_s + length_s
        assert stall_s < PERIOD_S - pattern.run_s + 2 * tick_s


def test_a_doubted_step_moves_no_process_s_calendar_and_a_trusted_one_moves_all(tmp_path):
    system = {"doubted": False, "offset_s": 1000.0}

    def opened():
        return TrustedCalendar(
            tmp_path / "c", False, 0.005, lambda _: system["doubted"], lambda: system["offset_s"]
        )

    first = opened()
    assert first.offset_s() == 1000
    system.update(doubted=True, offset_s=4600.0)
    assert (first.in_doubt(), first.offset_s(), opened().offset_s()) == (True, 1000, 1000)
    system.update(doubted=False, offset_s=1000.3)
    assert (first.in_doubt(), first.offset_s(), opened().offset_s()) == (False, 1000.3, 1000.3)


def test_a_shift_moves_the_slices_with_no_longer_stall_and_ends_with_the_pause(yard):
    job = Ticker(yard, cgroups=False)
    pause(job.runner)
    since = time.time()
    assert job.keeps_its_pattern(since, periods=1)
    wait_for(0.8)  # Its new slice has just ended, so it must not skip the former one.
    job.runner.shift(0.3)
    rank = scan(job.runner)
    assert (rank.shift_s, rank.pattern) == (0.3, QUICK.shifted(0.3))
    moved = time.time() + 2 * QUICK.period_s
    eventually(lambda: len(job.stalls(moved)) > 2)
    assert max(end - begin for begin, end in job.stalls(since)) < QUICK.period_s - 0.15
    assert min(rank.pattern.position_s(end + 0.002) for _, end in job.stalls(moved)) < 0.05
    assert min(QUICK.position_s(end + 0.002) for _, end in job.stalls(moved)) > 0.25
    job.runner.resume()
    pause(job.runner)
    assert scan(job.runner).pattern == QUICK


def test_a_pause_soon_after_the_end_of_a_shift_tells_of_the_shifted_slices(yard):
    job = Ticker(yard, cgroups=False)
    pause(job.runner)
    job.runner.shift(0.3)
    resumed_at = time.monotonic()
    job.runner.resume()
    assert not scan(job.runner).former_for_s
    job.runner.pause()
    rank = scan(job.runner)
    assert (rank.shift_s, rank.former_shift_s) == (0.0, 0.3)
    assert rank.former_for_s >= QUICK.doubled_for_s(time.monotonic() - resumed_at)
