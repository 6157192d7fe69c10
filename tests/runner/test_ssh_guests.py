"""Work that a gang starts by ssh pauses and ends with the job. The sessions are stand-ins."""

import json
import os
import signal
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.runner.harness import eventually, exit_code, shell, stop, throttle
from tests.runner.test_runner import record_of
from wattlease.runner import procfs
from wattlease.runner.settings import JobSettings, job_account
from wattlease.runner.ssh_guests import find_guests, note_hosts
from wattlease.system import clock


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
            # `Popen` returns before the kernel has given the new program its variables.
            eventually(lambda: procfs.variable(child.pid, "SSH_CONNECTION"))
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


@pytest.mark.skipif(os.geteuid() != 0, reason="only under root is a job another user")
@pytest.mark.parametrize("cgroups", [True, False], ids=["cgroup", "signals"])
@pytest.mark.parametrize("command", ["sleep 900", "true"])
def test_sessions_are_paused_with_the_job_even_if_they_begin_meanwhile(yard, cgroups, command):
    peer, runner = f"192.0.2.{20 + cgroups + 2 * len(command)}", yard.runner(cgroups=cgroups)
    spec = shell(command, servers=2, pause="freeze")
    runner.launch(replace(yard.start(spec), hosts=("127.0.0.1", peer)))
    eventually(lambda: any(Path(json.loads(record_of(yard).read_text())["memory"]).rglob("hosts*")))
    with ExitStack() as stack:

        def session(name, source=peer):
            ticks, uid = yard.results / name, job_account(JobSettings()).uid
            script = f"while :; do echo >> {ticks}; sleep 0.02; done"
            variables = {"SSH_CONNECTION": f"{source} 50000 192.0.2.1 22"}
            child = stack.enter_context(
                subprocess.Popen(script, shell=True, env=variables, user=uid)
            )
            stack.callback(child.kill)
            eventually(ticks.exists)
            return ticks

        def runs(ticks):
            runner.scan()
            before = ticks.stat().st_size
            time.sleep(0.3)
            return ticks.stat().st_size > before

        work, strangers = session("work"), session("strangers", "192.0.2.99")
        runner.pause()
        eventually(lambda: runner.pause() or not runs(work))
        late = session("late")
        eventually(lambda: runner.pause() or not runs(late))
        assert runs(strangers) and not runs(work)
        runner.resume()
        eventually(lambda: runs(work) and runs(late))


@pytest.mark.skipif(os.geteuid() != 0, reason="only under root is a job another user")
def test_on_a_real_server_a_session_to_localhost_is_the_jobs_too(tmp_path):
    uid, hosts = 54_321, tmp_path / "hosts.json"
    note_hosts(hosts, ("192.0.2.50",), uid)
    variables = {"SSH_CONNECTION": "127.0.0.1 50000 127.0.1.1 22"}
    with subprocess.Popen(["/bin/sleep", "900"], env=variables, user=uid) as work:
        try:
            assert [guest.pid for guest in eventually(lambda: find_guests(hosts))] == [work.pid]
        finally:
            work.kill()


@pytest.mark.skipif(os.geteuid() != 0, reason="only under root is a job another user")
@pytest.mark.parametrize(("cgroups", "servers"), [(True, 1), (True, 2), (False, 2)])
def test_a_session_is_throttled_with_the_job(yard, cgroups, servers):
    peer = f"192.0.2.{60 + 2 * servers + cgroups}"
    runner = yard.runner(cgroups=cgroups, trust_clock=True, least_uid=1)
    hosts = ("127.0.0.1", peer) if servers == 2 else (peer,)
    spec = shell("while :; do :; done", servers=servers, user="daemon" if servers == 1 else None)
    runner.launch(replace(yard.start(spec), hosts=hosts))
    variables = {"SSH_CONNECTION": f"{peer} 50000 192.0.2.1 22"}
    uid = job_account(JobSettings(spec.user or "nobody")).uid
    throttle(runner, 0.1)
    with subprocess.Popen("while :; do :; done", shell=True, env=variables, user=uid) as work:

        def cores_used():
            runner.scan()
            before = procfs.cpu_ticks(work.pid)
            time.sleep(1)
            return (procfs.cpu_ticks(work.pid) - before) / os.sysconf("SC_CLK_TCK")

        try:
            eventually(lambda: 0 < cores_used() < 0.25)
        finally:
            work.kill()


@pytest.mark.skipif(os.geteuid() != 0, reason="only under root is a job another user")
@pytest.mark.parametrize("terminal", [{}, {"SSH_TTY": "/dev/pts/0"}], ids=["work", "a person"])
def test_a_session_is_known_for_what_it_is_while_it_changes_programs(tmp_path, terminal):
    uid, hosts = 54_322 + len(terminal), tmp_path / "hosts.json"
    note_hosts(hosts, ("192.0.2.51",), uid)
    variables = {"SSH_CONNECTION": "192.0.2.51 50000 192.0.2.1 22", **terminal}
    again = 'exec /bin/sh -c "$0" "$0"'
    with subprocess.Popen(["/bin/sh", "-c", again, again], env=variables, user=uid) as session:
        try:
            for _ in range(200):
                found = find_guests(hosts, until=clock.now() + 30)
                assert [guest.pid for guest in found] == ([] if terminal else [session.pid])
        finally:
            session.kill()
