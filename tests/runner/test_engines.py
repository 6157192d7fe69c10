"""A job cannot hand its work to a daemon, where no pause or cancel would reach it."""

import os
import subprocess
import sys

import pytest

from tests.runner.harness import eventually, exit_code, job_python, scan
from wattlease.model.engines import WHY_REFUSED
from wattlease.model.jobs import JobSpec

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can make mounts")

DAEMON = """
import os, pathlib, socket, sys
pathlib.Path("/proc/self/comm").write_text(sys.argv[1])
listener = socket.socket(socket.AF_UNIX)
os.umask(0)
listener.bind(os.path.abspath("daemon.sock"))
listener.listen()
pathlib.Path("listening").touch()
while True:
    with listener.accept()[0] as client:
        client.recv(100)
        pathlib.Path("started").touch()
        client.sendall(b"HTTP/1.1 200 OK")
"""
CLIENT = """
import socket, sys
client = socket.socket(socket.AF_UNIX)
client.connect(sys.argv[1])
client.sendall(b"POST /containers/create HTTP/1.1")
if b"200" not in client.recv(20):
    print("the daemon said no")
    sys.exit(int(sys.argv[2]))
"""


@pytest.fixture
def ask(yard):
    """Runs a job that asks a stand-in for a daemon of this name to start something."""
    daemons = []

    def ask(name, code_if_refused):
        daemons.append(subprocess.Popen([sys.executable, "-c", DAEMON, name], cwd=yard.results))
        eventually((yard.results / "listening").exists)
        words = "-c", CLIENT, str(yard.results / "daemon.sock"), str(code_if_refused)
        runner = yard.runner()
        runner.launch(yard.start(JobSpec("w", (job_python(), *words))))
        return exit_code(runner), runner

    yield ask
    for daemon in daemons:
        daemon.kill()
        daemon.wait()


def test_a_job_that_asks_for_a_container_fails_with_the_reason_and_starts_nothing(yard, ask):
    code, runner = ask("dockerd", 1)
    assert not (yard.results / "started").exists()
    assert (code, scan(runner).cause) == (1, WHY_REFUSED)


def test_a_job_that_can_do_without_the_daemon_goes_on(ask):
    code, runner = ask("dockerd", 0)
    assert code == 0 and WHY_REFUSED in runner.log(1)


def test_other_daemons_can_still_be_reached(yard, ask):
    assert ask("postgres", 1)[0] == 0 and (yard.results / "started").exists()
