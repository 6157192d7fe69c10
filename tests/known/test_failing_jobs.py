"""Failures that are answered late, or never."""

import time

import pytest
from msgspec.structs import replace

from tests.control.jobs.test_failures import afflict, job, small_site
from tests.known.marks import known, require, setting_up
from tests.runner import test_habits
from tests.runner.conftest import yard  # noqa: F401
from tests.runner.harness import advances, eventually, job_python, scan, steps

pytestmark = pytest.mark.full

SAVES_TOGETHER = """
import sys, time
from pathlib import Path
from wattlease.job import Job
job, results = Job(), Path(sys.argv[1])
def save(folder):
    print("saving", flush=True)
    if job.rank:
        raise OSError("no room")
    while not (results / "rank-1-has-written").exists():
        time.sleep(0.01)
for step in range(10**9):
    job.safe_point(save)
    print("step", step, flush=True)
    time.sleep(0.01)
"""


@known("from one server, a bad job and a bad server look the same")
def test_a_job_that_always_fails_on_the_only_free_server_is_given_up_within_two_minutes():
    site = small_site(servers=3, jobs=2)
    afflict(site, "bad_server", [2])
    site.submit("new")
    site.wait(120)
    require(job(site, "new").restarts >= 3, "it has not failed three times")
    assert job(site, "new").state == "failed"


@known("the other ranks wait inside the program's own collective")
def test_a_gang_goes_on_or_fails_when_one_ranks_save_raises_before_its_collective(yard):  # noqa: F811
    command = job_python(), "-c", SAVES_TOGETHER, str(yard.results)
    gang = yard.launch_gang(replace(yard.stepper(servers=2), command=command))
    with setting_up():
        advances(gang[0])
        for runner in gang:
            runner.save(1, hold=False)
        eventually(lambda: all("saving" in runner.log(1) for runner in gang))
    before = steps(gang[0])
    time.sleep(2)
    assert steps(gang[0]) > before or any(scan(runner).exit_code for runner in gang)


@known("a launcher's workers look the same, and may really be slow to save")
def test_idle_workers_that_outlive_their_program_hold_its_save_no_longer_than_a_monitor(yard):  # noqa: F811
    body = "listen(); os.fork() or time.sleep(999); wait(); save(); os._exit(138)"
    with setting_up():
        runner = test_habits.tell(yard, test_habits.job(yard, body), hold=True)
        eventually((yard.work() / "state").exists)
    eventually(lambda: runner.snapshot(1), 8)


@known("its program may be a launcher, and the monitor the worker that has yet to save")
def test_a_monitor_that_is_no_script_is_killed_on_a_rank_that_writes_nothing(yard):  # noqa: F811
    body = "import subprocess; subprocess.Popen(['tail', '-f', '/dev/null']); listen(); wait()"
    spec = test_habits.job(yard, f"{body}; rank or save(); os._exit(0)", servers=2)
    with setting_up():
        gang = test_habits.tell(yard, spec, hold=True)
        eventually((yard.work("a") / "state").exists)
    eventually(lambda: gang[1].snapshot(1), 10)
