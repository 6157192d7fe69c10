"""A job gets what a login to its account would give it."""

import os
import re
import resource
import subprocess
import tempfile
from pathlib import Path

import pytest

from tests.runner.harness import REPOSITORY, exit_code, shell
from wattlease.model.jobs import JobSpec

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can run a job as another user")

ANN = 4321
THREAD_WITH_3_MB = """
#include <pthread.h>
static void *work(void *none) {
    volatile char local[3 << 20];
    for (int i = sizeof local; i--;) local[i] = 1;
    return none;
}
int main(void) { pthread_t t; pthread_create(&t, 0, work, 0); return pthread_join(t, 0); }
"""


@pytest.fixture
def server(yard, hasten):
    """Gives its keepers an account for ann, and other files, in namespaces of their own."""

    def set_up(setting="true", environment=""):
        entry = f"ann:x:{ANN}:{ANN}::{yard.results}/ann:/bin/bash\n"
        (yard.folder / "passwd").write_text(Path("/etc/passwd").read_text() + entry)
        (yard.folder / "environment").write_text(environment)
        script = f"mount --bind {yard.folder}/passwd /etc/passwd && {setting}"
        hasten(
            "import subprocess, pathlib\n"
            "from wattlease.runner import environment, shared_memory as own\n"
            f"environment.SITE_VARIABLES = pathlib.Path('{yard.folder}/environment')\n"
            "assert own.own_mounts(own.CLONE_NEWNS | own.CLONE_NEWIPC)\n"
            f"subprocess.run({script!r}, shell=True, check=True)"
        )

    return set_up


def output(yard, spec):
    [runner] = yard.launch_gang(spec)
    assert exit_code(runner) == 0, runner.log(1)
    return runner.log(1)


def test_results_under_the_home_folder_are_in_the_owners_home(yard, server):
    server()
    (home := yard.results / "ann").mkdir()
    os.chown(home, ANN, ANN)
    output(yard, shell("echo 42 > ~/answer", user="ann"))
    assert (home / "answer").read_text() == "42\n"


def test_a_home_that_is_not_mounted_fails_the_write_and_hides_no_result(yard, server):
    server()
    [runner] = yard.launch_gang(shell("echo 42 > ~/answer", user="ann"))
    assert exit_code(runner) and not (yard.work() / "answer").exists()


def test_an_account_with_no_home_can_still_write_its_caches(yard):
    output(yard, shell("mkdir ~/.cache"))
    assert (yard.work() / ".cache").is_dir()


def test_it_has_a_logins_variables_and_its_own_outrank_the_servers(yard, server):
    lines = '# A=no\nPATH="/opt/x:/usr/bin"\nexport https_proxy=http://p:1/?a=b # ours\nB=site\n'
    server(environment=lines)
    printed = output(yard, JobSpec("w", ("env",), user="ann", env={"B": "own"}))
    seen = dict(line.split("=", 1) for line in printed.splitlines())
    assert "A" not in seen and seen["PWD"] == str(yard.work())
    wanted = {"PATH": "/opt/x:/usr/bin", "https_proxy": "http://p:1/?a=b", "B": "own"}
    assert seen.items() >= (wanted | {"LOGNAME": "ann", "SHELL": "/bin/bash"}).items()


def test_it_has_the_servers_limits_on_ipc(yard, server):
    server("echo 123456 > /proc/sys/kernel/msgmnb && echo 77 > /proc/sys/fs/mqueue/msg_max")
    reads = "cat /proc/sys/kernel/msgmnb /proc/sys/fs/mqueue/msg_max"
    assert output(yard, shell(reads)).split() == ["123456", "77"]


def test_it_sees_what_its_owner_has_staged_in_shared_memory(yard, server):
    server()
    with tempfile.TemporaryDirectory(dir="/dev/shm") as staged:
        Path(staged, "data").write_text("staged\n")
        os.chown(staged, ANN, ANN)
        (link := Path(f"{staged}-link")).symlink_to(staged)
        try:
            assert output(yard, shell(f"cat {link}/data", user="ann")) == "staged\n"
        finally:
            link.unlink()


def test_under_the_units_limits_a_thread_has_a_shells_stack_and_a_job_can_raise_it(yard, hasten):
    unit = (REPOSITORY / "deploy/wattlease-agent.service").read_text()
    words = re.search(r"^LimitSTACK=(\S+)", unit, re.MULTILINE)[1].split(":")
    sizes = [resource.RLIM_INFINITY if x == "infinity" else int(x[:-1]) << 20 for x in words]
    hasten(f"import resource; resource.setrlimit(resource.RLIMIT_STACK, {sizes[0], sizes[-1]})")
    build = "cc", "-O0", "-pthread", "-xc", "-", "-o", yard.folder / "threads"
    subprocess.run(build, input=THREAD_WITH_3_MB, text=True, check=True)
    output(yard, shell(f"{yard.folder}/threads && ulimit -s unlimited"))
