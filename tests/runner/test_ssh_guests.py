"""Work that a gang starts by ssh ends with the job. The sessions here are stand-ins for sshd's."""

import json
import os
import signal
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.runner.harness import eventually, exit_code, shell, stop
from tests.runner.test_runner import record_of
from wattlease.runner.settings import JobSettings, job_account


@pytest.mark.skipif(os.geteuid() != 0, reason="only under root is a job another user")
@pytest.mark.parametrize("cgroups", [True, False], ids=["cgroup", "signals"])
def test_a_session_from_the_gangs_server_ends_with_the_job_and_no_other_does(yard, cgroups):
    uid = job_account(JobSettings()).uid
    peer = f"192.0.2.{7 + cgroups}"  # Nothing is sent to it. Each case has its own.
    with ExitStack() as stack:

        def session(source=peer, user=uid, port=50000, **more):
            variables = {"SSH_CONNECTION": f"{source} {port} 192.0.2.1 22", **more}
            child = subprocess.Popen(["/bin/sleep", "900"], env=variables, user=user)
            stack.enter_context(child)
            stack.callback(child.kill)
            return child

        earlier = session(port=40000)
        time.sleep(0.02)  # Start times are in hundredths of a second.
        runner = yard.runner(cgroups=cgroups)
        runner.launch(replace(yard.start(shell("true", servers=2)), hosts=("127.0.0.1", peer)))
        assert exit_code(runner) == 0
        others = session("192.0.2.99"), session("127.0.0.1"), session(user=uid - 1)
        others += earlier, session(port=40000), session(SSH_TTY="/dev/pts/0")
        work = session()
        stop(runner)
        assert work.wait(30)
        assert [each.poll() for each in others] == [None] * len(others)


@pytest.mark.skipif(os.geteuid() != 0, reason="only under root is a job another user")
@pytest.mark.parametrize("cgroups", [True, False], ids=["cgroup", "signals"])
def test_a_session_ends_with_a_job_whose_keeper_and_agent_are_dead(yard, cgroups):
    peer, runner = f"192.0.2.{11 + cgroups}", yard.runner(cgroups=cgroups)
    runner.launch(replace(yard.start(shell("sleep 900", servers=2)), hosts=("127.0.0.1", peer)))
    record = json.loads(record_of(yard).read_text())
    eventually(lambda: any(Path(record["memory"] or yard.folder).rglob("hosts.json")))
    session = {"env": {"SSH_CONNECTION": f"{peer} 50000 192.0.2.1 22"}}
    uid = job_account(JobSettings()).uid
    with subprocess.Popen(["/bin/sleep", "900"], user=uid, **session) as work:
        try:
            os.kill(record["keeper"][0], signal.SIGKILL)
            assert work.wait(30)
        finally:
            work.kill()
