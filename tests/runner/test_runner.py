"""Starting, finding, freezing and stopping real processes."""

import json
import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from tests.runner.harness import (
    advances,
    eventually,
    exit_code,
    kill_deputies,
    pause,
    scan,
    shell,
    stands_still,
    stop,
)
from wattlease.model.jobs import ExitCheckpoint, JobSpec
from wattlease.model.ports import SaveError
from wattlease.runner import procfs
from wattlease.runner.folders import LOG_FILE_BYTES, LOG_TAIL_BYTES
from wattlease.runner.groups import Cgroup, Family, cgroup_parent
from wattlease.runner.settings import JobSettings, job_account, job_settings
from wattlease.runner.state_folder import KEPT_RANKS

TICKER = "i=0; while :; do i=$((i+1)); echo step $i; sleep 0.01; done"
# The work is done by an orphan in a session of its own, as under many launchers.
DAEMON = f"(setsid sh -c 'echo $$ > pid; {TICKER}' &); sleep 1000"

either_way = pytest.mark.parametrize("cgroups", [True, False], ids=["cgroup", "signals"])
as_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can change user")


def record_of(yard) -> Path:
    return yard.folder / "a/active/1"


def edit_record(yard, **fields) -> None:
    edited = json.dumps(json.loads(record_of(yard).read_text()) | fields)
    for copy in (record_of(yard), yard.folder / "a/launched.ranks/1-1/private/record.json"):
        copy.write_text(edited)


def test_a_later_agent_finds_the_order_that_started_a_rank(yard):
    spec = shell(TICKER, pause="freeze")
    [runner] = yard.launch_gang(spec)
    assert yard.runner("a").launched_by() == yard.start(spec, 0)
    stop(runner)
    assert runner.launched_by() is None


@either_way
def test_a_pause_reaches_daemons_and_a_stop_leaves_none(yard, cgroups):
    [runner] = yard.launch_gang(shell(DAEMON, pause="freeze"), cgroups)
    assert advances(runner)
    daemon = int((yard.work() / "pid").read_text())
    pause(runner)
    assert scan(runner).paused and stands_still(runner)
    runner.resume()
    assert advances(runner) and not scan(runner).paused
    pause(runner)
    stop(runner)
    assert procfs.look(daemon) is None
    assert "step" in runner.log(1)


@either_way
def test_a_pause_straight_after_the_launch_holds(yard, cgroups):
    [runner] = yard.launch_gang(shell(TICKER, pause="freeze"), cgroups)
    runner.pause()
    yard.work()
    assert eventually(lambda: stands_still(runner) and not scan(runner).pausing)
    assert stands_still(runner)
    runner.resume()
    assert advances(runner)


@either_way
def test_a_stop_straight_after_the_launch_leaves_nothing(yard, cgroups):
    [runner] = yard.launch_gang(shell(TICKER), cgroups)
    stop(runner)
    assert stands_still(runner)


def test_a_job_that_may_not_be_paused_is_not(yard):
    [runner] = yard.launch_gang(shell(TICKER, pause="never"))
    runner.pause()
    assert advances(runner) and not scan(runner).paused and not scan(runner).pausable


@either_way
def test_the_agent_sees_and_undoes_the_guards_pause(yard, cgroups):
    [agent] = yard.launch_gang(shell(TICKER, pause="freeze"), cgroups)
    assert advances(agent)
    pause(yard.runner("a", cgroups))
    assert scan(agent).paused and stands_still(agent)
    agent.resume()
    assert advances(agent)


@either_way
def test_a_job_outlives_its_agent_and_its_exit_code_is_kept(yard, cgroups):
    script = "echo begun; while [ ! -f go ]; do sleep 0.02; done; echo ended; exit 7"
    agent = f"""
import os, signal
from wattlease.model.jobs import JobSpec
from wattlease.model.tasks import Start
from wattlease.runner.runner import JobSettings, ProcessRunner
runner = ProcessRunner({str(yard.folder / "a")!r}, "a", JobSettings(cgroups={cgroups}))
runner.launch(Start(0, 5, 1, "j", JobSpec("w", ("sh", "-c", {script!r})), 0, ("h",)))
os.killpg(0, signal.SIGKILL)
"""
    assert subprocess.run([sys.executable, "-c", agent], start_new_session=True).returncode == -9
    runner = yard.runner("a", cgroups)
    assert (scan(runner).token, scan(runner).exit_code) == (5, None)
    (yard.work() / "go").touch()
    assert exit_code(runner) == 7
    assert exit_code(yard.runner("a", cgroups)) == 7
    assert runner.log(1) == "begun\nended\n"


@either_way
def test_what_the_first_process_leaves_behind_is_killed(yard, cgroups):
    [runner] = yard.launch_gang(shell("setsid sleep 1000 & echo $! > pid; kill -TERM $$"), cgroups)
    assert exit_code(runner) == 128 + signal.SIGTERM
    assert procfs.look(int((yard.work() / "pid").read_text())) is None


@either_way
def test_a_killed_keeper_is_no_proof_that_the_job_is_gone(yard, cgroups, monkeypatch):
    [runner] = yard.launch_gang(shell("echo $$ > pid; echo begun; exec sleep 1000"), cgroups)
    eventually(lambda: runner.log(1))
    kill_deputies(yard)
    keeper = json.loads(record_of(yard).read_text())["keeper"][0]
    os.kill(keeper, signal.SIGKILL)
    eventually(lambda: procfs.look(keeper) is None)
    with monkeypatch.context() as unkillable:  # As a process is that waits for a hung disk.
        for kind in (Cgroup, Family):
            unkillable.setattr(kind, "end", lambda _: False)
        assert [scan(runner).exit_code for _ in range(5)] == [None] * 5
    assert exit_code(runner, 20) == 255, "nobody would read its output, or learn how it ends"
    assert procfs.look(int((yard.work() / "pid").read_text())) is None


@pytest.mark.parametrize("checkpoint", ["none", "exit"])
@either_way
def test_a_job_cannot_finish_unseen_while_its_keeper_and_its_agent_are_dead(
    yard, checkpoint, cgroups
):
    command = "sh", "-c", "setsid env -i sleep 900 & echo $$ $! > pids; echo begun; wait"
    rule = ExitCheckpoint(("state",), command, check=("echo", "none"))
    spec = JobSpec(
        "w", command, checkpoint=checkpoint, on_exit=rule if checkpoint == "exit" else None
    )
    [runner] = yard.launch_gang(spec, cgroups)
    eventually(lambda: runner.log(1))
    os.kill(json.loads(record_of(yard).read_text())["keeper"][0], signal.SIGKILL)
    pids = [int(word) for word in (yard.work() / "pids").read_text().split()]
    eventually(lambda: not any(map(procfs.look, pids)))
    assert exit_code(runner) == 255


def test_a_process_that_took_over_the_keepers_pid_is_left_alone(yard):
    [runner] = yard.launch_gang(shell("exit 0", pause="freeze"), cgroups=False)
    assert exit_code(runner) == 0
    (yard.work().parent / "private/exit").unlink()
    with subprocess.Popen(["sh", "-c", "cat; echo $?"], stdin=-1, stdout=-1) as stranger:
        edit_record(yard, keeper=[stranger.pid, procfs.look(stranger.pid).started - 1])
        assert exit_code(runner) == 255
        stop(runner)
        assert stranger.communicate()[0] == b"0\n"


def test_after_a_reboot_an_exit_code_stays_and_a_running_job_is_gone(yard):
    [runner] = yard.launch_gang(shell("exit 3"), cgroups=False)
    assert exit_code(runner) == 3
    ours = procfs.look(os.getpid())
    edit_record(yard, boot="another", keeper=[ours.pid, ours.started])
    assert scan(runner).exit_code == 3
    (yard.work().parent / "private/exit").unlink()
    assert eventually(lambda: runner.scan() is None)
    runner.launch(yard.start(shell("exit 4"), token=2))
    assert (exit_code(runner), scan(runner).token) == (4, 2)


def test_a_record_of_another_format_is_never_read_as_no_job(yard):
    [runner] = yard.launch_gang(shell("exit 0"))
    edit_record(yard, format=99)
    with pytest.raises(ValueError, match="format 99"):
        runner.scan()
    edit_record(yard, format=1)


def test_a_second_instance_is_refused_and_a_repeat_is_harmless(yard):
    spec = shell("echo begun; sleep 1000")
    [runner] = yard.launch_gang(spec)
    runner.launch(yard.start(spec))
    with pytest.raises(RuntimeError, match="must be stopped"):
        runner.launch(yard.start(spec, token=2))
    assert eventually(lambda: runner.log(1)) == "begun\n"


@pytest.mark.parametrize(
    ("spec", "cause"),
    [
        (JobSpec("w", ("no-such-program",)), "cannot run 'no-such-program'"),
        (JobSpec("w"), "no command"),
        (JobSpec("w", ("true",), env={"A=B": "c"}), "illegal environment variable name"),
        (JobSpec("w", external="pbs:1"), "not of the form slurm:JOBID"),
    ],
)
def test_a_job_that_cannot_start_fails_with_the_cause_in_its_log(yard, spec, cause):
    [runner] = yard.launch_gang(spec)
    assert exit_code(runner) == 127
    assert cause in runner.log(1)


def test_the_environment_is_clean_and_the_job_cannot_replace_our_variables(yard):
    [runner] = yard.launch_gang(JobSpec("w", ("env",), env={"A": "b", "WATTLEASE_RANK": "9"}))
    assert exit_code(runner) == 0
    seen = dict(line.split("=", 1) for line in runner.log(1).splitlines())
    assert (seen["A"], seen["WATTLEASE_RANK"], seen["WATTLEASE_SIZE"]) == ("b", "0", "1")
    assert "PYTEST_CURRENT_TEST" not in seen


def test_the_job_inherits_no_open_file(yard):
    with (yard.folder / "key").open("w") as key:
        os.set_inheritable(key.fileno(), True)
        [runner] = yard.launch_gang(shell("ls /proc/$$/fd; true"))
    assert exit_code(runner) == 0
    assert runner.log(1).split() == ["0", "1", "2"]


@as_root
def test_under_root_the_job_is_unprivileged_and_cannot_touch_the_agents_files(yard):
    key = yard.folder / "node.key"
    key.write_text("secret")
    key.chmod(0o600)
    script = f"id -u; grep NoNewPrivs /proc/self/status; cat {key}; touch ../paused; ls ../private"
    [runner] = yard.launch_gang(shell(script))
    assert exit_code(runner) != 0
    lines = runner.log(1).splitlines()
    assert lines[:2] == [str(job_account(JobSettings()).uid), "NoNewPrivs:\t1"]
    assert ["Permission denied" in line for line in lines[2:]] == [True] * 3


@as_root
@pytest.mark.full
def test_a_job_that_fills_the_disk_can_still_be_paused_and_stopped(yard):
    disk = yard.folder / "a"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m,nr_inodes=64", "x", disk], check=True)
    try:
        fill = "cat /dev/zero > big; i=0; while touch $i; do i=$((i+1)); done"
        ticker = f"({TICKER}) > {yard.results}/ticks"
        [runner] = yard.launch_gang(shell(f"{fill}; {ticker}", pause="freeze"))
        eventually((yard.results / "ticks").exists)
        with pytest.raises(SaveError, match="No space"):
            runner.save(1, hold=True)
        runner.release()
        pause(runner)
        assert scan(runner).paused
        stop(runner, "done")
        for number in range(64):
            subprocess.run(["touch", disk / str(number)], capture_output=True)
        runner.launch(yard.start(shell("true"), token=2))
        assert (scan(runner).token, scan(runner).exit_code, scan(runner).ran) == (2, 127, False)
    finally:
        stop(yard.runners.pop())
        subprocess.run(["umount", "--lazy", disk], check=True)


@as_root
@pytest.mark.parametrize(("user", "cause"), [("root", "never run"), ("no-such", "no user")])
def test_root_and_unknown_users_are_refused(user, cause):
    with pytest.raises(ValueError, match=cause):
        job_account(JobSettings(user=user))


@pytest.mark.parametrize("table", [{"usr": "x"}, {"first_port": 80}, {"last_port": 20_000}])
def test_bad_settings_are_refused(table):
    with pytest.raises(ValueError, match=r"\[jobs\]"):
        job_settings({"jobs": table})


def test_logs_are_bounded_and_end_with_the_last_output(yard):
    [runner] = yard.launch_gang(shell(f"yes | head -c {5 * LOG_FILE_BYTES}; echo last"))
    assert exit_code(runner) == 0
    assert runner.log(1).endswith("y\nlast\n") and len(runner.log(1)) == LOG_TAIL_BYTES
    logs = (yard.work().parent / "private").glob("log*")
    assert sum(path.stat().st_size for path in logs) < 2.1 * LOG_FILE_BYTES


def test_only_the_newest_instances_folders_are_kept(yard):
    runner = yard.runner()
    for token in range(1, KEPT_RANKS + 6):
        runner.launch(yard.start(JobSpec("w"), token=token))
        stop(runner, "done")
    assert len(list((yard.folder / "a/ranks").iterdir())) == KEPT_RANKS + 1
    assert eventually(lambda: not list((yard.folder / "a/trash").iterdir()))


def test_the_cgroup_mount_point_comes_from_the_mount_table():
    first = "cgroup /sys/fs/cgroup/cpu cgroup rw,cpu 0 0\n"
    table = first + "cgroup2 /mnt/odd\\040place cgroup2 rw 0 0\n"
    assert cgroup_parent(table, "1:cpu:/x\n0::/\n") == Path("/mnt/odd place")
    assert cgroup_parent(table, "0::/a.slice/b.service\n") == Path(
        "/mnt/odd place/a.slice/b.service"
    )
    assert cgroup_parent(first, "1:cpu:/x\n") is None


def test_the_runner_imports_nothing_heavy():
    check = "import sys, wattlease.runner.runner; print(*sys.modules)"
    loaded = subprocess.check_output([sys.executable, "-c", check], text=True).split()
    assert not {"numpy", "typer", "rich", "aiohttp", "asyncio"} & set(loaded)


@either_way
def test_with_grace_every_process_may_clean_up_though_the_first_dies_at_once(yard, cgroups):
    tidy = "trap 'sleep 0.3; echo tidied; exit' TERM; echo begun; while :; do sleep 0.02; done"
    [runner] = yard.launch_gang(shell(f'sh -c "{tidy}"; true'), cgroups)
    eventually(lambda: runner.log(1))
    eventually(lambda: not runner.wind_down(60))
    assert runner.log(1).endswith("tidied\n")


def test_grace_ends_in_time_and_at_a_pause(yard):
    [runner] = yard.launch_gang(shell(f"trap '' TERM; {TICKER}", pause="freeze"))
    assert advances(runner) and runner.wind_down(60) and advances(runner)
    runner.pause()
    assert not runner.wind_down(60)
    runner.resume()
    later = yard.runner()
    eventually(lambda: not later.wind_down(0.2))
    assert advances(runner)


@as_root
def test_a_ranks_shared_memory_goes_with_it_and_the_operators_stays_in_view(yard):
    left = Path("/dev/shm", f"{yard.folder.name}-left")
    with tempfile.TemporaryDirectory(dir="/dev/shm") as staged:
        Path(staged).chmod(0o755)
        Path(staged, "data").write_text("staged\n")
        [runner] = yard.launch_gang(shell(f"cat {staged}/data > {left} && cat {left}"))
        assert (exit_code(runner), runner.log(1)) == (0, "staged\n")
    assert not left.exists()
