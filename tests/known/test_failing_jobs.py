"""Failures that are answered late, or never."""

import time

import pytest
from msgspec.structs import replace

from tests.control.jobs.test_failures import afflict, job, small_site
from tests.known.marks import known, require, setting_up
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
