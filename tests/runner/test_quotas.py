"""A job on one server is throttled by a real CPU quota."""

import signal
import time
from pathlib import Path

import pytest

from tests.runner.harness import (
    advances,
    eventually,
    exit_code,
    job_python,
    scan,
    snapshot,
    stop,
    throttle,
    throttle_of,
)
from tests.runner.slices import slicers
from wattlease.model.jobs import JobSpec
from wattlease.runner import procfs
from wattlease.runner.cpu_cgroups import NO_QUOTA
from wattlease.runner.slicing import slicer_name
from wattlease.runner.unmodified import AwakeClock


class LoneJob:
    def __init__(self, yard, spec):
        self.runner = yard.runner()
        self.runner.launch(yard.start(spec))
        scan(self.runner)
        self.cgroup = self.runner._known.record.cpu_cgroup
        if self.cgroup is None:
            pytest.skip("no cgroup of the CPU controller is writable")
        eventually(lambda: self.runner.log(1))
        eventually(lambda: [each.name for each in slicers(yard.folder)] == [slicer_name(1)] * 2)

    def quota(self):
        """In cores."""
        quota_us, period_us = self.cgroup.quota_us()
        return None if quota_us == NO_QUOTA else round(quota_us / period_us, 2)

    def cores_used(self, meanwhile=lambda: time.sleep(2)):
        began, before = time.monotonic(), self.cgroup.use().ran_s
        meanwhile()
        return (self.cgroup.use().ran_s - before) / (time.monotonic() - began)


def program(yard, name, *words):
    return JobSpec("w", (job_python(), str(yard.folder / name), *map(str, words)))


def test_the_quota_is_a_share_of_the_cores_that_it_keeps_busy_and_follows_it_up(yard):
    job = LoneJob(yard, program(yard, "spinner.py", 1, more := yard.results / "more"))
    throttle(job.runner)
    assert job.quota() == 0.25 and job.cores_used() < 0.3
    more.touch()
    eventually(lambda: job.quota() == 0.5)
    throttle(job.runner, 0.1)
    eventually(lambda: job.quota() == 0.2)
    throttle(job.runner, 1)
    assert job.quota() is None
    stop(job.runner)
    assert not Path(job.cgroup.path).exists()


def test_ten_new_shares_a_second_give_it_no_more_than_they_ask_for(yard):
    """The kernel hands out a whole quota at each write."""
    job = LoneJob(yard, program(yard, "spinner.py", 1))
    throttle(job.runner, 0.2)
    agents = throttle_of(job.runner)

    def follow_a_slope():
        for step in range(40):
            agents.set_share(0.2 + step / 400)
            time.sleep(0.093)

    assert job.cores_used(follow_a_slope) < 0.32
    eventually(lambda: job.quota() == 0.3)


def test_it_stays_with_every_process_of_ours_dead_until_any_daemon_lifts_it(yard):
    job = LoneJob(yard, program(yard, "spinner.py", 1))
    throttle(job.runner)
    eventually(
        lambda: procfs.send(slicers(yard.folder), signal.SIGKILL) or not slicers(yard.folder)
    )
    assert job.cores_used() < 0.3
    guards = throttle_of(yard.runner())
    assert guards.share() == 0.25
    eventually(lambda: guards.set_share(1) or job.quota() is None)


def test_a_dip_ends_with_both_daemons_dead(yard):
    job = LoneJob(yard, program(yard, "spinner.py", 1))
    throttle(job.runner, 0.1)
    assert job.quota() == 0.1
    eventually(lambda: job.quota() == 0.25)
    assert throttle_of(yard.runner()).share() == 0.25


@pytest.mark.parametrize("event", [False, True], ids=["with no event", "throttled"])
def test_a_program_that_exits_when_a_call_is_interrupted_finishes(yard, event):
    job = LoneJob(yard, program(yard, "intolerant.py", end := yard.results / "end"))
    for share in (0.25, 0.1, 1, 0.5) * event:
        throttle(job.runner, share)
        time.sleep(0.6)
    assert (job.cgroup.use().held_back_s > 0) == event
    end.touch()
    assert exit_code(job.runner) == 0, job.runner.log(1)


def test_that_program_does_exit_when_it_is_stopped(yard):
    runner = yard.runner(cgroups=False)
    runner.launch(yard.start(program(yard, "intolerant.py", yard.results / "end")))
    eventually(lambda: scan(runner) and runner.log(1))
    throttle_of(runner).set_share(0.25)
    assert exit_code(runner) == 1 and "Interrupted" in runner.log(1)


@pytest.mark.parametrize("servers", [1, 2])
def test_a_throttled_job_saves(yard, servers):
    gang = [yard.runner(name, trust_clock=True) for name in "ab"[:servers]]
    for rank, runner in enumerate(gang):
        runner.launch(yard.start(yard.stepper(servers=servers), rank))
        throttle(runner, 0.1)
    assert advances(gang[0])
    for runner in gang:
        runner.save(1, hold=False)
    assert all(snapshot(runner, 1) for runner in gang)


def test_an_unmodified_programs_patience_stretches_with_the_throttle(yard):
    job = LoneJob(yard, program(yard, "spinner.py", 0))
    clock = AwakeClock(job.runner._known.folder.read_share)
    clock.sleep(0.2)
    assert clock.slept_s == 0.2
    throttle(job.runner, 0.1)
    began = time.monotonic()
    clock.sleep(0.2)
    assert 0.02 <= clock.slept_s - 0.2 <= 0.1 * (time.monotonic() - began)
