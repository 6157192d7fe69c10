"""Quick slices, which throttle a gang, and a lone job that can have no CPU quota."""

import os
import shutil
import signal
import sys
import threading
import time

import pytest
from msgspec.structs import replace

from tests.runner.harness import (
    eventually,
    is_throttled,
    job_python,
    pause,
    scan,
    stop,
    throttle,
    throttle_of,
)
from tests.runner.slices import Servers, slicers
from wattlease.model.jobs import JobSpec
from wattlease.runner import procfs
from wattlease.runner.brakes import SignalBrake
from wattlease.runner.calendar import TrustedCalendar, kernel_doubts
from wattlease.runner.folders import RankFolder
from wattlease.runner.groups import SignalledGroup
from wattlease.runner.slicing import PERIOD_S, Slicing, slicer_name

either_way = pytest.mark.parametrize("cgroups", [True, False], ids=["cgroups", "signals"])
PERIODS = 15
ON_TIME_S = 0.015


class Ticker:
    """One rank of a gang, unless it is told otherwise."""

    def __init__(self, yard, cgroups, servers=2, pause="slice", name="a", **start):
        self.folder, self._file = yard.folder / name, yard.results / f"stalls-{name}"
        # Behind a shell, which waits for a child that is stopped and continued.
        script = f"{job_python()} {yard.folder}/ticker.py {self._file}; exit 3"
        spec = JobSpec("w", ("sh", "-c", script), servers, pause=pause)
        self.runner = yard.runner(name, cgroups, trust_clock=True)
        self.runner.launch(replace(yard.start(spec), **start))
        scan(self.runner)
        eventually(self._file.exists)
        self.slicing = Slicing(
            RankFolder(self.folder / "ranks/1-1", self.folder / "launched.ranks/1-1")
        )
        self.slices = self.slicing.read()

    def stalls(self, since=0.0):
        lines = self._file.read_text("ascii").splitlines()
        return [stall for line in lines if (stall := tuple(map(float, line.split())))[1] > since]

    def gaps(self, share=0.25):
        """How many of the next periods have a stall from the end of a slice to the next one."""
        since = time.time()
        time.sleep(PERIODS * PERIOD_S)
        return sum(
            abs(self.slices.position_s(begin) - share * PERIOD_S) < ON_TIME_S
            and self.slices.position_s(end + 0.002) < ON_TIME_S
            for begin, end in self.stalls(since)
        )

    def is_sliced(self, share=0.25):
        """A busy machine may make it late for a few."""
        return self.gaps(share) > 2 / 3 * PERIODS

    def runs_freely(self):
        time.sleep(PERIOD_S)
        gaps = self.gaps()
        states = {process.state for process in procfs.everything() if self._owns(process)}
        return states and "T" not in states and not self.is_frozen() and gaps < 2

    def is_frozen(self):
        """In its cgroup."""
        return getattr(self.runner._known.group, "frozen", bool)()

    def wait_for(self, position_s):
        time.sleep((position_s - self.slices.position_s(time.time())) % PERIOD_S)

    def _owns(self, process):
        return procfs.has_variable(process.pid, "WATTLEASE_FOLDER", str(self.folder / "ranks/1-1"))


def signal_in(job, position_s, processes, number):
    job.wait_for(position_s)
    procfs.send(processes, number)


@pytest.mark.parametrize("terms", [{"sliceable": False}, {"pause": "never"}])
def test_a_gang_that_is_too_large_to_pulse_or_may_not_be_slowed_is_left_alone(yard, terms):
    job = Ticker(yard, cgroups=False, **terms)
    guards = throttle_of(yard.runner(cgroups=False, trust_clock=True))
    guards.set_share(0.25)
    assert not (guards.is_ready() or scan(job.runner).pausable or slicers(yard.folder))


@either_way
def test_slices_go_on_with_no_daemon_until_another_lifts_the_throttle(yard, cgroups):
    job = Ticker(yard, cgroups)
    assert job.runs_freely()
    throttle(job.runner)
    assert job.is_sliced()
    guard = yard.runner(cgroups=cgroups, trust_clock=True)
    guards = throttle_of(guard)
    assert (guards.share(), guards.is_ready(), guards.pulses()) == (0.25, True, True)
    assert (scan(guard).paused, scan(guard).least_share) == (False, 0.25)
    job.wait_for(0.06)
    guards.set_share(1)
    assert job.runs_freely()
    stop(guard)
    eventually(lambda: not slicers(yard.folder))


def test_a_gangs_ranks_begin_their_slices_together_and_a_new_share_only_moves_the_end(yard):
    first, second = (Ticker(yard, cgroups=True, name=name) for name in "ab")
    other = Ticker(yard, cgroups=True, name="c", job_id="another")
    assert first.slices.position_s(0) == second.slices.position_s(0) != other.slices.position_s(0)
    for shares in ((0.1, 0.5), (0.5, 0.25)):
        for job, share in zip((first, second), shares, strict=True):
            throttle(job.runner, share)
            assert job.is_sliced(share)


@either_way
def test_a_lone_job_is_sliced_only_if_it_can_have_no_quota(yard, cgroups):
    job = Ticker(yard, cgroups, servers=1)
    throttle(job.runner)
    assert job.runs_freely() if job.runner._known.record.cpu_cgroup else job.is_sliced()


@either_way
def test_slices_wake_no_frozen_job_and_go_on_once_it_is_resumed(yard, cgroups):
    job = Ticker(yard, cgroups, pause="freeze")
    throttle(job.runner)
    pause(job.runner)
    since = time.time()
    for share in (0.1, 1, 0.25):
        throttle_of(job.runner).set_share(share)
        time.sleep(3 * PERIOD_S)
    job.runner.resume()
    [(begin, end), *_] = eventually(lambda: job.stalls(since))
    assert begin < since and end > since + 9 * PERIOD_S
    assert job.is_sliced()


@either_way
@pytest.mark.parametrize("blow", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "hung"])
def test_slices_go_on_when_a_slicer_is_lost_in_a_slice_or_in_a_gap(yard, cgroups, blow):
    job = Ticker(yard, cgroups)
    throttle(job.runner)
    for position_s in (0.01, 0.06):
        eventually(lambda: [x.name for x in slicers(yard.folder)] == [slicer_name(0.25)] * 2)
        oldest = min(slicers(yard.folder), key=lambda process: process.started)
        signal_in(job, position_s, [oldest], blow)
        try:
            assert job.is_sliced()
        finally:
            procfs.send([oldest], signal.SIGCONT)
    assert job.is_sliced()


def kill_both_in_a_gap(job):
    eventually(lambda: len(slicers(job.folder)) == 2)
    signal_in(job, 0.05, slicers(job.folder), signal.SIGKILL)
    eventually(job.slicing.abandoned)


@either_way
def test_a_stall_ends_with_no_daemon_though_both_slicers_die_in_it(yard, cgroups):
    job = Ticker(yard, cgroups)
    throttle(job.runner)
    kill_both_in_a_gap(job)
    assert not throttle_of(job.runner).is_ready()
    eventually(job.runs_freely, 10)


@either_way
@pytest.mark.parametrize("lifted", [False, True])
def test_a_look_by_either_daemon_mends_the_loss_of_both_slicers(yard, cgroups, lifted):
    job = Ticker(yard, cgroups)
    throttle(job.runner)
    kill_both_in_a_gap(job)
    if lifted:  # By an agent that then died before it rang.
        job.runner._memory.write_share(1.0)
    scan(yard.runner(cgroups=cgroups))
    assert len(slicers(yard.folder)) == 2
    eventually(job.runs_freely if lifted else job.is_sliced)


@either_way
@pytest.mark.parametrize("position_s", [0.01, 0.06], ids=["in_a_slice", "in_a_gap"])
def test_a_lost_disk_ends_no_slices_and_the_next_daemon_can(yard, cgroups, position_s, request):
    job = Ticker(yard, cgroups)
    throttle(job.runner)
    eventually(lambda: [x.name for x in slicers(yard.folder)] == [slicer_name(0.25)] * 2)
    before = {each.pid for each in slicers(yard.folder)}
    shutil.rmtree(yard.folder / "a")
    yard.runners.clear()
    request.addfinalizer(lambda: yard.runner(cgroups=cgroups))  # Through which the yard stops it.
    assert job.is_sliced()
    job.wait_for(position_s)
    again = yard.runner(cgroups=cgroups)
    assert throttle_of(again).share() == 0.25
    eventually(lambda: scan(again) and not before & {each.pid for each in slicers(yard.folder)})
    eventually(lambda: is_throttled(again))
    assert job.is_sliced()
    throttle(again, 1)
    assert job.runs_freely()


def test_a_slicer_does_not_take_its_twin_for_its_relief_while_the_folder_is_being_deleted(yard):
    job = Ticker(yard, cgroups=False)
    throttle(job.runner)
    eventually(lambda: [each.name for each in slicers(yard.folder)] == [slicer_name(0.25)] * 2)
    first, second = slicers(yard.folder)
    procfs.send([second], signal.SIGSTOP)
    try:
        os.unlink(os.readlink(f"/proc/{first.pid}/fd/0"))
        assert job.is_sliced()
    finally:
        procfs.send([second], signal.SIGCONT)


def test_where_no_slicer_will_start_the_job_is_let_run_and_is_not_ready(yard, monkeypatch):
    job = Ticker(yard, cgroups=False)
    throttle(job.runner)
    kill_both_in_a_gap(job)
    monkeypatch.setattr(sys, "executable", "/bin/false")
    eventually(lambda: scan(job.runner) and not is_throttled(job.runner))
    assert job.runs_freely() and not throttle_of(job.runner).is_ready()
    monkeypatch.undo()
    eventually(lambda: scan(job.runner) and is_throttled(job.runner))
    assert job.is_sliced() and throttle_of(job.runner).is_ready()


def test_a_throttle_whose_agent_died_before_ringing_still_begins(yard):
    job = Ticker(yard, cgroups=False)
    job.runner._memory.write_share(0.25)
    eventually(lambda: is_throttled(job.runner))
    assert job.is_sliced()


@pytest.mark.full
def test_a_job_that_is_throttled_for_want_of_a_lease_and_a_cap_is_told_so_in_its_log(
    yard, tmp_path, capfd
):
    servers = Servers(yard, tmp_path, "a", cgroups=False)
    servers.launch(JobSpec("w", ("sleep", "600")))
    [runner] = servers.runners
    with servers.daemons():
        eventually(lambda: "until this server has a lease again" in runner.log(1))
        eventually(lambda: is_throttled(runner))
    assert runner.log(1).count("wattlease: ") == 1
    assert '"event":"throttled"' in "".join(capfd.readouterr())


def test_a_gang_is_sliced_only_where_the_clock_is_trusted(yard):
    runner = yard.runner(cgroups=False)
    runner.launch(yard.start(JobSpec("w", ("sleep", "600"), 2)))
    scan(runner)
    assert runner.clock_in_doubt() == kernel_doubts() != throttle_of(runner).is_ready()
    assert throttle_of(yard.runner(cgroups=False, trust_clock=True)).is_ready()
    eventually(lambda: [each.name for each in slicers(yard.folder)] == [slicer_name(1)] * 2)
    throttle_of(runner).set_share(0.25)
    time.sleep(10 * PERIOD_S)
    assert is_throttled(runner) != kernel_doubts()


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
    eventually(lambda: brake.hold(stopped=False, sliced=True))
    for stopped in (True, False, True, False):
        brake.hold(stopped, sliced=True)
        eventually(lambda stopped=stopped: (job()[0].state == "T") == stopped)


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
